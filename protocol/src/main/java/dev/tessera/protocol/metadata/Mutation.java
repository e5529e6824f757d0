package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.rpc.Tag;
import java.util.List;

/** One atomic change in a metadata group. */
public sealed interface Mutation {
  /** Returns the position that selects the owning group. */
  ObjectKey key();

  /** Returns about the encoded size, by which requests and log entries are bounded. */
  default int estimateBytes() {
    int fixedBytes = 200 + key().bytes().length;
    return fixedBytes
        + switch (this) {
          case PutObject put -> put.object().estimateBytes();
          case CompleteUpload complete -> complete.object().estimateBytes();
          case SetTags setTags -> Attribute.estimateBytes(setTags.tags());
          case CreateUpload create ->
              Attribute.estimateBytes(create.upload().headers())
                  + Attribute.estimateBytes(create.upload().tags());
          case PutPart putPart -> BlobRef.ENCODED_BYTES * putPart.part().blobs().size();
          default -> 0;
        };
  }

  /** Creates or replaces an object. */
  @Tag(1)
  record PutObject(ObjectKey key, ObjectRecord object, Condition condition) implements Mutation {}

  /** Removes an object. A missing object is {@code OK}, whatever the condition. */
  @Tag(2)
  record DeleteObject(ObjectKey key, Condition condition) implements Mutation {}

  /** Replaces the tags of an object. */
  @Tag(3)
  record SetTags(ObjectKey key, List<Attribute> tags) implements Mutation {}

  /** Starts a multipart upload. */
  @Tag(4)
  record CreateUpload(ObjectKey key, UploadRecord upload) implements Mutation {}

  /** Adds or replaces a part. */
  @Tag(5)
  record PutPart(ObjectKey key, String uploadId, PartRecord part) implements Mutation {}

  /**
   * Turns an upload into {@code object}, and discards the other parts. The result is {@code
   * INVALID_PART} unless the blobs of {@code object} are exactly those of its current parts.
   */
  @Tag(6)
  record CompleteUpload(ObjectKey key, ObjectRecord object, Condition condition)
      implements Mutation {}

  /** Discards an upload and its parts. */
  @Tag(7)
  record AbortUpload(ObjectKey key, String uploadId) implements Mutation {}

  /**
   * Closes a bucket in the owning group, if that group owns all of [{@code key}, {@code end}) and
   * that range has no object.
   *
   * @param attempt the coordinator's number of this attempt to delete the bucket
   */
  @Tag(8)
  record CloseBucket(ObjectKey key, ObjectKey end, int attempt) implements Mutation {}

  /**
   * Undoes the closes up to {@code attempt}, after the coordinator has aborted that attempt, if the
   * group owns all of [{@code key}, {@code end}).
   */
  @Tag(9)
  record ReopenBucket(ObjectKey key, ObjectKey end, int attempt) implements Mutation {}
}
