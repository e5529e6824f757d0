package dev.tessera.gateway.transfer;

/**
 * The process-wide limits on buffers. Each use has its own, so that it never waits behind another.
 *
 * @param uploads for received bytes that are not stored yet
 * @param minimumBlocks for uploads that get nothing from {@code uploads}, but whose block is too
 *     short to be stored
 * @param downloads for bytes that are not sent yet
 * @param requestDocuments for request bodies that are parsed as a whole
 * @param parsedDocuments for what those bodies are parsed into, until their response
 * @param batchDeletions for those of {@code parsedDocuments} that are DeleteObjects, which it
 *     counts a second time
 * @param responseDocuments for XML responses that their clients have not received yet
 */
public record TransferBudgets(
    MemoryBudget uploads,
    MemoryBudget minimumBlocks,
    MemoryBudget downloads,
    MemoryBudget requestDocuments,
    MemoryBudget parsedDocuments,
    MemoryBudget batchDeletions,
    MemoryBudget responseDocuments,
    WriteWindow writeWindow) {
  /** A connection buffers this much without a reservation; the connection limit bounds the sum. */
  static final int MAX_UNRESERVED_BYTES = 64 << 10;

  /**
   * At 2 KiB for each key, half of the writes that an event loop queues. More would add no
   * throughput on any heap, and would only miss their deadlines.
   */
  private static final int MAX_BATCH_DELETION_BYTES = 32 << 20;

  /** Divides 7/16 of {@code memoryBytes} among the budgets. */
  public static TransferBudgets create(long memoryBytes) {
    return new TransferBudgets(
        new MemoryBudget(memoryBytes / 8),
        new MemoryBudget(memoryBytes / 32),
        new MemoryBudget(memoryBytes / 8),
        new MemoryBudget(memoryBytes / 32),
        new MemoryBudget(memoryBytes / 16),
        new MemoryBudget(MAX_BATCH_DELETION_BYTES),
        new MemoryBudget(memoryBytes / 16),
        new WriteWindow(memoryBytes / 32));
  }

  public long getReservedBytes() {
    return uploads.getReservedBytes()
        + minimumBlocks.getReservedBytes()
        + downloads.getReservedBytes()
        + requestDocuments.getReservedBytes()
        + parsedDocuments.getReservedBytes()
        + responseDocuments.getReservedBytes();
  }
}
