package dev.tessera.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortAllocatorTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 16_383, 20_000, 29_999})
  void avoidsTheEphemeralRange(int startPort) {
    assertThat(new PortAllocator(16_384, 32_767).findFreeBlock(startPort, 0, Set.of()))
        .isBetween(12_000, 16_381);
    assertThat(new PortAllocator(1_024, 25_000).findFreeBlock(startPort, 0, Set.of()))
        .isBetween(25_001, 29_997);
  }

  @Test
  void usesEphemeralPortsIfThereAreNoOthers() {
    assertThat(new PortAllocator(1_024, 65_535).findFreeBlock(0, 0, Set.of()))
        .isBetween(12_000, 29_997);
  }

  @ParameterizedTest
  @ValueSource(ints = {26_000, 26_001, 26_002})
  void takesNoPortBelowTheRequestedOne(int firstPort) {
    for (PortAllocator allocator :
        List.of(new PortAllocator(32_768, 60_999), new PortAllocator(16_384, 32_767))) {
      assertThat(allocator.findFreeBlock(firstPort, firstPort, Set.of()))
          .isBetween(firstPort, 29_997);
      assertThatThrownBy(() -> allocator.findFreeBlock(29_999, 29_999, Set.of()))
          .hasMessageContaining("--first-port");
    }
  }

  @Test
  void skipsTheBlocksOfStoppedNodes() {
    PortAllocator allocator = PortAllocator.create();
    int firstPort = allocator.findFreeBlock(0, 0, Set.of());
    assertThat(allocator.findFreeBlock(firstPort, 0, Set.of(firstPort))).isNotEqualTo(firstPort);
  }

  @Test
  void readsTheRangeThatTheKernelUses() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PortAllocator.create().hasEphemeralPort(socket.getLocalPort(), 1)).isTrue();
    }
  }
}
