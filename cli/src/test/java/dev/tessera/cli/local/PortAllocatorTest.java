package dev.tessera.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortAllocatorTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 16_383, 20_000, 29_999})
  void avoidsTheEphemeralRange(int startPort) {
    assertThat(new PortAllocator(16_384, 32_767).findFreeBlock(startPort, Set.of()))
        .isBetween(12_000, 16_381);
    assertThat(new PortAllocator(1_024, 25_000).findFreeBlock(startPort, Set.of()))
        .isBetween(25_001, 29_997);
  }

  @Test
  void usesEphemeralPortsIfThereAreNoOthers() {
    assertThat(new PortAllocator(1_024, 65_535).findFreeBlock(0, Set.of()))
        .isBetween(12_000, 29_997);
  }

  @Test
  void skipsTheBlocksOfStoppedNodes() {
    PortAllocator allocator = PortAllocator.create();
    int firstPort = allocator.findFreeBlock(0, Set.of());
    assertThat(allocator.findFreeBlock(firstPort, Set.of(firstPort))).isNotEqualTo(firstPort);
  }

  @Test
  void readsTheRangeThatTheKernelUses() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PortAllocator.create().hasEphemeralPort(socket.getLocalPort(), 1)).isTrue();
    }
  }
}
