package dev.tessera.metadata.state;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a mutation has done to one version, upload or part. Whatever is derived from these records
 * gets each change in order, from {@link BatchTransaction}. Reporting a change reads no row,
 * because the reads of a mutation are part of the log format.
 *
 * <p>A range move copies and removes rows without reporting them.
 */
public sealed interface RecordChange {
  ObjectKey key();

  /** Returns the blobs to which the new record refers, and the previous one did not. */
  List<BlobRef> getAddedBlobs();

  /** Returns the blobs that have lost their last reference. */
  List<BlobRef> getReleasedBlobs();

  /**
   * An object, a noncurrent version or a delete marker. A new version of a key is reported last,
   * after the version that it destroys and the one that it makes noncurrent.
   *
   * @param before null for a new version
   * @param after null for a removed version. Its {@code replacedMillis} may still rise.
   * @param keepsContent whether both are the same version, whose tags, lock or rank have changed
   * @param inheritsBlobs whether {@code after} is a copy that replaces {@code before}, and takes
   *     over its blobs
   */
  record Version(
      ObjectKey key,
      @Nullable ObjectRecord before,
      @Nullable ObjectRecord after,
      boolean keepsContent,
      boolean inheritsBlobs)
      implements RecordChange {
    public Version(
        ObjectKey key,
        @Nullable ObjectRecord before,
        @Nullable ObjectRecord after,
        boolean keepsContent) {
      this(key, before, after, keepsContent, false);
    }

    @Override
    public List<BlobRef> getAddedBlobs() {
      return after == null || keepsContent || inheritsBlobs ? List.of() : after.content().blobs();
    }

    @Override
    public List<BlobRef> getReleasedBlobs() {
      return before == null || keepsContent || inheritsBlobs ? List.of() : before.content().blobs();
    }
  }

  /** The creation of an upload if it {@code exists}, or its removal, which follows its parts'. */
  record Upload(ObjectKey key, String uploadId, boolean exists) implements RecordChange {
    @Override
    public List<BlobRef> getAddedBlobs() {
      return List.of();
    }

    @Override
    public List<BlobRef> getReleasedBlobs() {
      return List.of();
    }
  }

  /**
   * A part of an upload.
   *
   * @param keepsContent whether a completion has passed the blobs of {@code before} to the {@link
   *     Version} that it has just reported
   */
  record Part(
      ObjectKey key,
      String uploadId,
      @Nullable PartRecord before,
      @Nullable PartRecord after,
      boolean keepsContent)
      implements RecordChange {
    @Override
    public List<BlobRef> getAddedBlobs() {
      return after == null ? List.of() : after.blobs();
    }

    @Override
    public List<BlobRef> getReleasedBlobs() {
      return before == null || keepsContent ? List.of() : before.blobs();
    }
  }
}
