package dev.tessera.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowDiskDetectorTest {
  private static final NodeRef SELF = new NodeRef(1, "127.0.0.1:1");
  private static final NodeRef FIRST = new NodeRef(2, "127.0.0.1:2");
  private static final NodeRef SECOND = new NodeRef(3, "127.0.0.1:3");
  private static final long COMMITTED_INDEX = 10;

  private final Followers followers = new Followers();
  private final SlowDiskDetector detector = new SlowDiskDetector(followers);
  private final SlowApplyDetector applyDetector = new SlowApplyDetector(followers);

  @Test
  void selectsTheMostCompleteFollowerWhenBothAreAheadForLong() {
    acknowledgeIndex(FIRST, 10, false);
    acknowledgeIndex(SECOND, 12, false);
    assertThat(checkLeader(5, 0)).isNull();
    assertThat(checkLeader(5, 200)).isNull();
    assertThat(checkLeader(9, 300)).isEqualTo(SECOND);
  }

  @Test
  void toleratesALeaderThatIsAlwaysSlightlyBehind() {
    for (int step = 1; step < 20; step++) {
      acknowledgeIndex(FIRST, 10L * step, false);
      acknowledgeIndex(SECOND, 10L * step, false);
      assertThat(checkLeader(10L * step - 5, 100L * step)).isNull();
    }
  }

  @Test
  void staysUnlessAMajorityOfOtherDisksIsFaster() {
    acknowledgeIndex(FIRST, 10, false);
    acknowledgeIndex(SECOND, 5, false);
    assertThat(checkLeader(5, 0)).isNull();
    assertThat(checkLeader(5, 1000)).isNull();

    acknowledgeIndex(SECOND, 10, true);
    assertThat(checkLeader(5, 2000)).isNull();
    assertThat(checkLeader(5, 3000)).isNull();
  }

  @Test
  void replacesALeaderThatAppliesLongAfterAFollower() {
    acknowledgeIndex(FIRST, 9, false);
    assertThat(checkApplyLag(5, 0)).isNull();
    assertThat(checkApplyLag(5, 500)).isNull();

    acknowledgeIndex(SECOND, COMMITTED_INDEX, false);
    assertThat(checkApplyLag(9, 600)).isEqualTo(SECOND);
    assertThat(checkApplyLag(COMMITTED_INDEX, 700)).isNull();
  }

  @Test
  void waitsLongerBeforeItSelectsAFollowerWhoseDiskWasSlow() {
    acknowledgeIndex(FIRST, COMMITTED_INDEX, true);
    assertThat(checkApplyLag(5, 0)).isNull();
    assertThat(checkApplyLag(5, 900)).isNull();

    acknowledgeIndex(FIRST, COMMITTED_INDEX, true);
    assertThat(checkApplyLag(5, 1000)).isEqualTo(FIRST);
  }

  private NodeRef checkApplyLag(long appliedIndex, long nowMillis) {
    return applyDetector.findReplacement(
        List.of(SELF, FIRST, SECOND),
        appliedIndex,
        COMMITTED_INDEX,
        TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }

  private NodeRef checkLeader(long durableIndex, long nowMillis) {
    return detector.findReplacement(
        List.of(SELF, FIRST, SECOND), SELF, durableIndex, TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }

  private void acknowledgeIndex(NodeRef node, long index, boolean diskSlow) {
    followers.recordResponse(
        new Envelope(
            "test",
            node,
            SELF.id(),
            null,
            null,
            new DiskHealth.Condition(diskSlow, false),
            null,
            index,
            false),
        AppendEntriesRequest.newBuilder().setPrevLogIndex(index).buildPartial(),
        AppendEntriesResponse.newBuilder().setSuccess(true).buildPartial());
  }
}
