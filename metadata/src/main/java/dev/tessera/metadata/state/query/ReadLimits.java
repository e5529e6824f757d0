package dev.tessera.metadata.state.query;

/**
 * The bytes of stored rows after which a unit of work leaves its remaining items to a later one. A
 * request of 200 bytes can read, rewrite or return megabytes.
 *
 * @param batchBytes for the mutations of a log entry
 * @param responseBytes for the queries of a read
 * @param partBytes for the parts of an upload in one result
 */
public record ReadLimits(int batchBytes, int responseBytes, int partBytes) {
  public static final ReadLimits DEFAULT = new ReadLimits(4 << 20, 2 << 20, 2 << 20);
}
