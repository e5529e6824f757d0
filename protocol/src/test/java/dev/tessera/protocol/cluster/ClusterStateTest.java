package dev.tessera.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
  private static final long CLUSTER_ID = 7;

  private final StateChange createFirst = new StateChange.PutBucket(createBucket("first"));
  private final StateChange createSecond = new StateChange.PutBucket(createBucket("second"));
  private final StateChange createThird = new StateChange.PutBucket(createBucket("third"));
  private final StateChange removeSecond = new StateChange.RemoveBucket("second");
  private final ClusterState version1 =
      ClusterState.EMPTY.apply(new StateDelta(CLUSTER_ID, 0, 1, List.of(createFirst)));

  /** Two concurrent downloads start from one version, and the leader responds at different ones. */
  @Test
  void keepsTheWireVersionInSnapshotsAndNeverLowersIt() {
    ClusterState raised =
        ClusterState.EMPTY.apply(
            new StateDelta(1, 0, 1, List.of(new StateChange.RaiseWireVersion(4))));
    ClusterState next =
        raised.apply(new StateDelta(1, 1, 2, List.of(new StateChange.RaiseWireVersion(3))));
    assertThat(ClusterState.EMPTY.apply(next.toSnapshot()).map().wireVersion()).isEqualTo(4);
  }

  @Test
  void appliesDeltaThatOverlapsItsVersion() {
    ClusterState version2 = version1.apply(new StateDelta(CLUSTER_ID, 1, 2, List.of(createSecond)));
    StateDelta overlapping =
        new StateDelta(CLUSTER_ID, 1, 4, List.of(createSecond, createThird, removeSecond));

    assertThat(version2.canApply(overlapping)).isTrue();
    assertThat(version2.apply(overlapping)).isEqualTo(version1.apply(overlapping));
    assertThat(version2.apply(overlapping).buckets()).containsOnlyKeys("first", "third");
  }

  @Test
  void rejectsDeltaAfterGapOrOfOlderVersionOrOtherCluster() {
    assertThat(version1.canApply(new StateDelta(CLUSTER_ID, 2, 3, List.of(createThird)))).isFalse();
    assertThat(version1.canApply(new StateDelta(CLUSTER_ID, 0, 1, List.of(createThird)))).isFalse();
    assertThat(version1.canApply(new StateDelta(CLUSTER_ID + 1, 1, 2, List.of(createThird))))
        .isFalse();
  }

  private static Bucket createBucket(String name) {
    return new Bucket(name, name.hashCode(), 0, 0, false, List.of(), 0);
  }
}
