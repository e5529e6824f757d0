package dev.tessera.cli.local;

import dev.tessera.cli.support.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds blocks of free loopback ports below the ephemeral range, where no outgoing connection can
 * take the port of a node that is down.
 */
final class PortAllocator {
  private static final int BLOCK_SIZE = ClusterLayout.Member.PORT_COUNT;
  private static final int FIRST_PORT = 12_000;

  /** Ends at port 30,000, where Kubernetes node ports begin; ephemeral ports begin at 32,768. */
  private static final int BLOCK_COUNT = 6_000;

  private PortAllocator() {}

  static boolean isInRange(int port) {
    return port >= FIRST_PORT && port < FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE;
  }

  /**
   * Returns the first port of a free block.
   *
   * @param startPort a port of the first block to try, or 0 to start at a random one
   * @param ownBlocks the cluster's blocks, which may be unbound now
   */
  static int findFreeBlock(int startPort, Set<Integer> ownBlocks) {
    int startIndex =
        startPort == 0
            ? ThreadLocalRandom.current().nextInt(BLOCK_COUNT)
            : (startPort - FIRST_PORT) / BLOCK_SIZE;
    return IntStream.range(startIndex, startIndex + BLOCK_COUNT)
        .map(index -> FIRST_PORT + Math.floorMod(index, BLOCK_COUNT) * BLOCK_SIZE)
        .filter(block ->
            !ownBlocks.contains(block)
                && IntStream.range(block, block + BLOCK_SIZE).allMatch(PortAllocator::isFree))
        .findFirst()
        .orElseThrow(
            () -> new CommandException("No free loopback port from " + FIRST_PORT + " on"));
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException _) {
      return false;
    }
  }
}
