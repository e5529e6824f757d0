package dev.tessera.cli;

import dev.tessera.launcher.PortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The ports of this JVM's clusters. A port that is free may belong to a stopped node of another
 * JVM's cluster, so each JVM claims a whole range, by listening on the port before it until it
 * exits.
 */
final class PortRange {
  private static final int FIRST_PORT = 12_000;
  private static final int RANGE_COUNT = 60;
  private static final int RANGE_SIZE = 300;
  private static final ServerSocket CLAIM = claimRange();

  private PortRange() {}

  static int getFirstPort() {
    return CLAIM.getLocalPort() + 1;
  }

  private static ServerSocket claimRange() {
    PortAllocator allocator = PortAllocator.create();
    List<Integer> firstPorts =
        IntStream.range(0, RANGE_COUNT)
            .mapToObj(index -> FIRST_PORT + index * RANGE_SIZE)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(firstPorts);
    firstPorts.sort(Comparator.comparing(port -> allocator.hasEphemeralPort(port, RANGE_SIZE)));
    for (int port : firstPorts) {
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (IOException _) {
        // Another JVM has this range.
      }
    }
    throw new IllegalStateException("All rangeCount=" + RANGE_COUNT + " port ranges are in use");
  }
}
