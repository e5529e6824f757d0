package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutvotedVersionTest {
  @Test
  void survivesARestart() {
    TestGroup group = new TestGroup();
    long expectedVersion = group.getState().version();
    group.getMachine().onReplicaOutvoted(3);
    group.write(TestGroup.createPut("key", "etag"));

    group.restart();

    assertThat(group.getMachine().getOutvotedVersion()).isPositive().isEqualTo(expectedVersion);
  }
}
