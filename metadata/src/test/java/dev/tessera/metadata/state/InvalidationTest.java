package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.OwnedRange;
import org.junit.jupiter.api.Test;

class InvalidationTest {
  @Test
  void raisesTheArrivalVersionToTheNewEpoch() {
    TestGroup group = new TestGroup();

    group.changeEpoch(new RangeChange.Invalidate());

    assertThat(group.getState().record().ranges())
        .containsExactly(new OwnedRange(KeyRange.ALL, Versions.getOpenVersion(2)));
  }
}
