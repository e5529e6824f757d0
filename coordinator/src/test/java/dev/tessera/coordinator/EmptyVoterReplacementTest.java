package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.coordinator.EmptyVoterReplacement.Description;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EmptyVoterReplacementTest {
  private static final List<String> ADDRESSES = List.of("a", "b", "c");
  private static final List<NodeRef> NODES =
      List.of(new NodeRef(11, "a"), new NodeRef(12, "b"), new NodeRef(3, "c"));
  private static final NodeRef SURVIVOR = NODES.getLast();
  private static final LogSummary EMPTY = new LogSummary(0, 0, List.of(), false, -1);
  private static final LogSummary INTACT =
      createLog(new NodeRef(1, "a"), new NodeRef(2, "b"), SURVIVOR);

  @Test
  void onlyTheCoordinatorWithALogReplacesTheOthers() {
    assertThat(selectVoters(SURVIVOR, EMPTY, EMPTY, INTACT)).isEqualTo(NODES);
    assertThat(selectVoters(NODES.getFirst(), EMPTY, EMPTY, INTACT)).isEmpty();
  }

  @Test
  void onlyTheLowestAddressActsIfNoneHasALog() {
    assertThat(selectVoters(NODES.getFirst(), EMPTY, EMPTY, EMPTY)).isEqualTo(NODES);
    assertThat(selectVoters(SURVIVOR, EMPTY, EMPTY, EMPTY)).isEmpty();
  }

  @Test
  void waitsForASilentCoordinatorOrOneThatHasOrHadALog() {
    Description survivor = new Description(SURVIVOR, ADDRESSES, INTACT);
    Description empty = new Description(NODES.getFirst(), ADDRESSES, EMPTY);

    assertThat(EmptyVoterReplacement.selectVoters(SURVIVOR, ADDRESSES, List.of(empty, survivor)))
        .isEmpty();
    assertThat(selectVoters(SURVIVOR, EMPTY, INTACT, INTACT)).isEmpty();
    assertThat(selectVoters(SURVIVOR, EMPTY, new LogSummary(0, 0, List.of(), true, -1), INTACT))
        .isEmpty();
  }

  @Test
  void waitsIfTheLogHasAVoterAtAnotherAddress() {
    LogSummary log = createLog(new NodeRef(4, "d"), new NodeRef(5, "e"), SURVIVOR);

    assertThat(selectVoters(SURVIVOR, EMPTY, EMPTY, log)).isEmpty();
  }

  /** Each log names only its own coordinator of the three that run, so none has a majority. */
  @Test
  void oneCoordinatorActsIfTheLogsAreFromDifferentRebuilds() {
    LogSummary first = createLog(NODES.getFirst(), new NodeRef(22, "b"), new NodeRef(23, "c"));
    LogSummary second = createLog(new NodeRef(31, "a"), NODES.get(1), new NodeRef(33, "c"));

    assertThat(selectRetiringNodes(first, second, INTACT)).containsExactly(NODES.get(0), SURVIVOR);
    assertThat(selectRetiringNodes(EMPTY, second, INTACT)).containsExactly(SURVIVOR);
    assertThat(selectRetiringNodes(EMPTY, second, EMPTY)).isEmpty();
    assertThat(selectVoters(NODES.get(1), EMPTY, second, EMPTY)).isEqualTo(NODES);
  }

  @Test
  void noCoordinatorRetiresWhileALogCanGetAMajority() {
    LogSummary shared = createLog(NODES.get(0), NODES.get(1), new NodeRef(33, "c"));
    LogSummary moved = createLog(NODES.get(0), new NodeRef(4, "d"), new NodeRef(5, "e"));
    LogSummary isolated = createLog(NODES.get(0), new NodeRef(22, "b"), new NodeRef(23, "c"));

    assertThat(selectRetiringNodes(shared, shared, INTACT)).isEmpty();
    assertThat(selectRetiringNodes(moved, EMPTY, INTACT)).isEmpty();
    assertThat(selectRetiringNodes(isolated, createLog(NODES.get(1), new NodeRef(31, "a"))))
        .as("while one coordinator is silent")
        .isEmpty();
  }

  private static List<NodeRef> selectRetiringNodes(LogSummary... logs) {
    return EmptyVoterReplacement.selectRetiringNodes(ADDRESSES, describeLogs(logs));
  }

  private static LogSummary createLog(NodeRef... voters) {
    return new LogSummary(2, 10, List.of(voters), false, -1);
  }

  private static List<NodeRef> selectVoters(NodeRef self, LogSummary... logs) {
    return EmptyVoterReplacement.selectVoters(self, ADDRESSES, describeLogs(logs));
  }

  private static List<Description> describeLogs(LogSummary... logs) {
    return IntStream.range(0, logs.length)
        .mapToObj(index -> new Description(NODES.get(index), ADDRESSES, logs[index]))
        .toList();
  }
}
