package dev.tessera.raft.identity;

/**
 * A measure of durable state that only grows while a disk keeps what it has synced.
 *
 * @param sequence a node's generation, or the number of writes to a replica's vote file
 * @param logIndex a replica's last durable log index, or a node's minor generation; it falls only
 *     after {@code sequence} rises
 */
public record Position(long sequence, long logIndex) {
  public boolean isBelow(Position other) {
    return sequence != other.sequence ? sequence < other.sequence : logIndex < other.logIndex;
  }
}
