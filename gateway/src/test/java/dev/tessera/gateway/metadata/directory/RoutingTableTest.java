package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutingTableTest {
  private static final ObjectKey MIDDLE = ObjectKey.of(5, "m");
  private static final KeyRange LOWER = new KeyRange(ObjectKey.MIN, MIDDLE);
  private static final KeyRange UPPER = new KeyRange(MIDDLE, ObjectKey.MAX);

  @Test
  void routesABoundaryToTheRangeThatStartsThere() {
    RoutingTable table =
        RoutingTable.EMPTY
            .withRecord(1, createRecord(1, LOWER))
            .withRecord(2, createRecord(1, UPPER));

    assertThat(table.findRoute(ObjectKey.of(5, "l")).groupId()).isEqualTo(1);
    assertThat(table.findRoute(MIDDLE).groupId()).isEqualTo(2);
    assertThat(table.isComplete()).isTrue();
  }

  @Test
  void hasNoRouteBetweenAHandoffAndItsAdoptionAndIgnoresOlderEpochs() {
    RoutingTable table =
        RoutingTable.EMPTY
            .withRecord(1, createRecord(2, LOWER))
            .withRecord(1, createRecord(1, KeyRange.ALL));

    assertThat(table.findRoute(MIDDLE)).isNull();
    assertThat(table.isComplete()).isFalse();
    assertThat(table.getRecord(1).epoch()).isEqualTo(2);
  }

  private static EpochRecord createRecord(int epoch, KeyRange range) {
    EpochRecord initial = EpochRecord.INITIAL;
    return new EpochRecord(
        epoch,
        false,
        1,
        initial.leader(),
        List.of(new OwnedRange(range, 0)),
        initial.witness(),
        List.of());
  }
}
