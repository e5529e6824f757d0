package dev.tessera.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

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
    int startIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
    for (int index = startIndex; index < startIndex + RANGE_COUNT; index++) {
      try {
        return new ServerSocket(
            FIRST_PORT + index % RANGE_COUNT * RANGE_SIZE, 1, InetAddress.getLoopbackAddress());
      } catch (IOException _) {
        // Another JVM has this range.
      }
    }
    throw new IllegalStateException("All rangeCount=" + RANGE_COUNT + " port ranges are in use");
  }
}
