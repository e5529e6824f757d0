package dev.tessera.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A candidate must not wait for a vote that is unlikely to elect it. */
class PendingVotesTest {
  private static final long TERM = 7;

  private final Set<String> suspectedAddresses = new HashSet<>();
  private final PendingVotes votes = new PendingVotes(suspectedAddresses::contains);

  @BeforeEach
  void sendRequests() {
    votes.recordRequest(TERM, "first");
    votes.recordRequest(TERM, "second");
  }

  @Test
  void waitsUntilEachCallHasEnded() {
    votes.recordResult(TERM, "first", createResponse(true));
    assertThat(votes.isAwaitingVotes(TERM)).isTrue();
    votes.recordResult(TERM, "second", null);
    assertThat(votes.isAwaitingVotes(TERM)).isFalse();
  }

  @Test
  void doesNotWaitForSuspectedVoters() {
    suspectedAddresses.add("first");
    assertThat(votes.isAwaitingVotes(TERM)).isTrue();
    suspectedAddresses.add("second");
    assertThat(votes.isAwaitingVotes(TERM)).isFalse();
  }

  @Test
  void rejectionEndsOnlyTheWaitOfItsTerm() {
    votes.recordResult(TERM, "first", createResponse(false));
    assertThat(votes.isAwaitingVotes(TERM)).isFalse();

    votes.recordRequest(TERM + 1, "second");
    votes.recordResult(TERM, "second", createResponse(false));
    assertThat(votes.isAwaitingVotes(TERM + 1)).isTrue();
    assertThat(votes.isAwaitingVotes(TERM + 2)).isFalse();
  }

  @Test
  void preVoteAfterAFailedRequestEndsOnlyTheWaitOfItsTerm() {
    votes.recordResult(TERM, "first", null);
    assertThat(votes.isAwaitingVotes(TERM)).isTrue();
    votes.recordPreVote("first");
    assertThat(votes.isAwaitingVotes(TERM)).isFalse();

    votes.recordRequest(TERM + 1, "first");
    votes.recordPreVote("first");
    assertThat(votes.isAwaitingVotes(TERM + 1)).isTrue();
  }

  @Test
  void ignoresPreVotesOfVotersWhoseRequestHasNotFailed() {
    votes.recordResult(TERM, "first", createResponse(true));
    votes.recordPreVote("first");
    votes.recordPreVote("second");
    assertThat(votes.isAwaitingVotes(TERM)).isTrue();
  }

  @Test
  void ignoresPreVotesOfSuspectedVoters() {
    suspectedAddresses.add("first");
    votes.recordResult(TERM, "first", null);
    votes.recordPreVote("first");
    assertThat(votes.isAwaitingVotes(TERM)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 2400", "2, 4800", "6, 76800", "4000000000, 76800"})
  void doublesTheTimeoutWithEachTermWithoutAnEntry(long termGap, long expectedMillis) {
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder().setTerm(TERM + termGap).setLastLogTerm(TERM).buildPartial();
    assertThat(PendingVotes.computeTimeoutMillis(request)).isEqualTo(expectedMillis);
  }

  private static RequestVoteResponse createResponse(boolean isGranted) {
    return RequestVoteResponse.newBuilder().setTerm(TERM).setGranted(isGranted).build();
  }
}
