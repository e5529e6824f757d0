package dev.tessera.blob.store;

import dev.tessera.rpc.Codec;
import org.jspecify.annotations.Nullable;

/**
 * How far a store has erased. It is a row of the index, so it is lost with the index, whose rebuild
 * brings deleted blobs back. The times are wall clock times, or 0.
 *
 * @param auditedBeforeMillis the start of the last complete audit
 * @param audit the running audit, if any
 * @param passMillis the start of the last complete pass of the {@link SegmentEraser}
 * @param erasedBeforeMillis no file holds a blob of anything that was removed before it
 */
public record ErasureProgress(
    long auditedBeforeMillis, @Nullable Audit audit, long passMillis, long erasedBeforeMillis) {
  private static final Codec<ErasureProgress> CODEC = Codec.of(ErasureProgress.class);

  /**
   * A comparison of all blobs with their references.
   *
   * @param endGeneration above the generation of every blob that was stored at {@code startMillis}
   */
  public record Audit(long startMillis, int endGeneration, BatchKey nextKey) {}

  static @Nullable ErasureProgress readFrom(BlobIndex index) {
    byte[] value = index.readValue(new byte[] {IndexKeys.ERASURE});
    return value == null ? null : CODEC.decode(value);
  }

  /**
   * The row follows the index's earlier updates, so it survives a crash only together with them.
   */
  void saveTo(BlobIndex index) {
    IndexDatabase.Change change =
        new IndexDatabase.Change(new byte[] {IndexKeys.ERASURE}, CODEC.encode(this));
    index.applyUpdate(update -> update.otherChanges.add(change));
  }

  public ErasureProgress withAudit(long newAuditedMillis, @Nullable Audit newAudit) {
    return new ErasureProgress(newAuditedMillis, newAudit, passMillis, erasedBeforeMillis);
  }

  ErasureProgress withPass(long newPassMillis, long newErasedMillis) {
    return new ErasureProgress(auditedBeforeMillis, audit, newPassMillis, newErasedMillis);
  }
}
