package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class InvalidationTest {
  @Test
  void raisesTheArrivalVersionToTheNewEpoch() {
    TestGroup group = new TestGroup();

    group.changeEpoch(new RangeChange.Invalidate());

    assertThat(group.getState().record().ranges())
        .containsExactly(new OwnedRange(KeyRange.ALL, Versions.getOpenVersion(2)));
  }

  @Test
  void restartSkipsEpochsAndKeepsOnlyTheRowsOfItsNewRanges() {
    TestGroup group = new TestGroup();
    group.write(TestGroup.createPut("dropped", "old"), TestGroup.createPut("kept", "old"));
    KeyRange kept = KeyRange.ofPrefix(TestGroup.createKey("kept"));
    group.apply(new GroupCommand.StartMove(2, KeyRange.ofPrefix(TestGroup.createKey("dropped"))));
    group.apply(new GroupCommand.Seal());

    group.apply(group.createOpen(1_000, new RangeChange.Replace(List.of(kept), false)));

    assertThat(group.getState().record().ranges())
        .containsExactly(new OwnedRange(kept, Versions.getOpenVersion(1_000)));
    assertThat(group.getState().moves().outgoing().phase()).isEqualTo(MoveState.Phase.ABORTED);
    group.changeEpoch(new RangeChange.Replace(List.of(KeyRange.ALL), false));
    assertThat(group.findEtag("kept")).isEqualTo("old");
    assertThat(group.findEtag("dropped")).isNull();
  }
}
