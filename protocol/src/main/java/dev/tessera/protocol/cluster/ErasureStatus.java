package dev.tessera.protocol.cluster;

import java.util.List;

/**
 * The coordinator leader's view of the erasure. Needs wire version 4.
 *
 * @param erasedBeforeMillis no node holds anything that was removed before it; 0 if unknown
 * @param marginMillis the time until that is older than the deadline; negative if it is
 * @param holders the nodes that have yet to erase what is due, those that are not live first
 */
public record ErasureStatus(
    long deadlineMillis, long erasedBeforeMillis, long marginMillis, List<Holder> holders) {
  /** {@code reason} is a state such as {@code down}, or the part of the node that is behind. */
  public record Holder(String nodeName, String reason) {}
}
