package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.raft.KeyValueView;
import dev.tessera.raft.WriteSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates the mutations of one batch in order. Each sees the effects of those before it. */
final class BatchTransaction {
  private final KeyValueView view;
  private final EpochRecord record;
  private final int minGeneration;
  private final boolean diskFull;
  private final ObjectChanges objects;
  private final UploadChanges uploads;
  private final Map<Long, BucketFence> fences = new HashMap<>();
  private final Set<Long> changedFences = new TreeSet<>();
  private final List<BlobRef> garbage = new ArrayList<>();

  BatchTransaction(
      KeyValueView view, EpochRecord record, int minGeneration, GroupCommand.Batch batch) {
    this.diskFull = batch.diskFull();
    this.view = view;
    this.record = record;
    this.minGeneration = minGeneration;
    this.objects = new ObjectChanges(view, batch.requests());
    this.uploads = new UploadChanges(view);
  }

  MutationStatus applyMutation(Mutation mutation) {
    ObjectKey key = mutation.key();
    KeyRange range =
        switch (mutation) {
          case Mutation.CloseBucket close -> new KeyRange(key, close.end());
          case Mutation.ReopenBucket reopen -> new KeyRange(key, reopen.end());
          default -> KeyRange.ofKey(key);
        };
    if (!record.ownsRange(range)) {
      return MutationStatus.WRONG_RANGE;
    }
    return switch (mutation) {
      case Mutation.CloseBucket close -> closeBucket(close);
      case Mutation.ReopenBucket reopen ->
          mergeFence(key.getBucketId(), new BucketFence(reopen.attempt(), false));
      // Allowed in a closed bucket, so that the uploads of a deleted bucket expire.
      case Mutation.AbortUpload abort -> abortUpload(abort);
      case Mutation _ when getFence(key.getBucketId()).closed() -> MutationStatus.BUCKET_CLOSED;
      case Mutation.PutObject put ->
          addReferences(
              put.object().content().blobs(), () -> putObject(put, put.object(), put.condition()));
      case Mutation.DeleteObject delete ->
          objects.getSlot(key).getObject() == null
              ? MutationStatus.OK
              : putObject(delete, null, delete.condition());
      case Mutation.SetTags _, Mutation.CreateUpload _ when diskFull -> MutationStatus.STORAGE_FULL;
      case Mutation.SetTags setTags -> setTags(setTags);
      case Mutation.CreateUpload create -> {
        uploads.createUpload(key, create.upload());
        yield MutationStatus.OK;
      }
      case Mutation.PutPart putPart ->
          addReferences(putPart.part().blobs(), () -> putPart(putPart));
      case Mutation.CompleteUpload complete -> completeUpload(complete);
    };
  }

  /** Returns whether a later mutation of the batch has written the object of {@code mutation}. */
  boolean isSuperseded(Mutation mutation) {
    return objects.getSlot(mutation.key()).isSuperseded(mutation);
  }

  /**
   * Adds the changed rows to {@code changes}, and returns the blobs that have no reference left.
   */
  List<BlobRef> saveTo(WriteSet changes) {
    objects.saveTo(changes);
    uploads.saveTo(changes);
    changedFences.forEach(bucketId ->
        changes.put(BucketFence.getRow(bucketId), BucketFence.CODEC.encode(getFence(bucketId))));
    return garbage;
  }

  /** Runs a write that refers to new blobs. If it is rejected, nothing will ever refer to them. */
  private MutationStatus addReferences(List<BlobRef> blobs, Supplier<MutationStatus> write) {
    boolean fenced = false;
    for (BlobRef blob : blobs) {
      fenced |= blob.generation() < minGeneration;
    }
    MutationStatus status =
        fenced
            ? MutationStatus.GENERATION_FENCED
            : diskFull ? MutationStatus.STORAGE_FULL : write.get();
    if (status != MutationStatus.OK) {
      garbage.addAll(blobs);
    }
    return status;
  }

  /** Replaces the object, or removes it if {@code object} is null. */
  private MutationStatus putObject(
      Mutation mutation, @Nullable ObjectRecord object, Condition condition) {
    ObjectChanges.Slot slot = objects.getSlot(mutation.key());
    ObjectRecord previous = slot.getObject();
    String ifMatch = condition.ifMatch();
    if (previous == null && ifMatch != null) {
      return MutationStatus.NO_SUCH_KEY;
    }
    if (previous != null) {
      boolean matches =
          ifMatch == null || ifMatch.equals("*") || ifMatch.equals(previous.summary().etag());
      if (condition.ifAbsent() || !matches) {
        return MutationStatus.PRECONDITION_FAILED;
      }
      garbage.addAll(previous.content().blobs());
      long previousMillis = previous.summary().lastModifiedMillis();
      if (object != null && object.summary().lastModifiedMillis() < previousMillis) {
        slot.setAdjustedObject(object.withLastModified(previousMillis));
        return MutationStatus.OK;
      }
    }
    slot.setObject(object, mutation);
    return MutationStatus.OK;
  }

  private MutationStatus setTags(Mutation.SetTags mutation) {
    ObjectChanges.Slot slot = objects.getSlot(mutation.key());
    ObjectRecord object = slot.getObject();
    if (object == null) {
      return MutationStatus.NO_SUCH_KEY;
    }
    slot.setObject(object.withTags(mutation.tags()), mutation);
    return MutationStatus.OK;
  }

  private MutationStatus putPart(Mutation.PutPart mutation) {
    if (!uploads.hasUpload(mutation.key(), mutation.uploadId())) {
      return MutationStatus.NO_SUCH_UPLOAD;
    }
    garbage.addAll(uploads.putPart(mutation.key(), mutation.uploadId(), mutation.part()));
    return MutationStatus.OK;
  }

  private MutationStatus completeUpload(Mutation.CompleteUpload mutation) {
    ObjectRecord.Multipart multipart = mutation.object().multipart();
    if (multipart == null || !uploads.hasUpload(mutation.key(), multipart.uploadId())) {
      return MutationStatus.NO_SUCH_UPLOAD;
    }
    Map<Integer, PartRecord> parts = uploads.readParts(mutation.key(), multipart.uploadId());
    Map<Integer, PartRecord> unusedParts = new TreeMap<>(parts);
    List<BlobRef> usedBlobs = new ArrayList<>();
    for (ObjectRecord.Part used : multipart.parts()) {
      PartRecord part = unusedParts.remove(used.number());
      if (part == null) {
        return MutationStatus.INVALID_PART;
      }
      usedBlobs.addAll(part.blobs());
    }
    // A part that was replaced since the gateway read it has its old blobs in the garbage queue.
    if (!usedBlobs.equals(mutation.object().content().blobs())) {
      return MutationStatus.INVALID_PART;
    }
    MutationStatus status = putObject(mutation, mutation.object(), mutation.condition());
    if (status == MutationStatus.OK) {
      unusedParts.values().forEach(part -> garbage.addAll(part.blobs()));
      uploads.removeUpload(mutation.key(), multipart.uploadId(), parts.keySet());
    }
    return status;
  }

  private MutationStatus abortUpload(Mutation.AbortUpload mutation) {
    if (!uploads.hasUpload(mutation.key(), mutation.uploadId())) {
      return MutationStatus.NO_SUCH_UPLOAD;
    }
    Map<Integer, PartRecord> parts = uploads.readParts(mutation.key(), mutation.uploadId());
    parts.values().forEach(part -> garbage.addAll(part.blobs()));
    uploads.removeUpload(mutation.key(), mutation.uploadId(), parts.keySet());
    return MutationStatus.OK;
  }

  private MutationStatus closeBucket(Mutation.CloseBucket mutation) {
    long bucketId = mutation.key().getBucketId();
    BucketFence closed = new BucketFence(mutation.attempt(), true);
    if (!getFence(bucketId).merge(closed).equals(closed)) {
      return MutationStatus.ATTEMPT_ABORTED;
    }
    // An object that this batch deletes still counts: that delete is concurrent with the close.
    KeyRange range = new KeyRange(mutation.key(), mutation.end());
    if (objects.hasObjectIn(range) || RowKeys.getObjectRows(range).hasRows(view)) {
      return MutationStatus.BUCKET_NOT_EMPTY;
    }
    return mergeFence(bucketId, closed);
  }

  private MutationStatus mergeFence(long bucketId, BucketFence fence) {
    fences.put(bucketId, getFence(bucketId).merge(fence));
    changedFences.add(bucketId);
    return MutationStatus.OK;
  }

  private BucketFence getFence(long bucketId) {
    return fences.computeIfAbsent(
        bucketId, id -> BucketFence.readFrom(view, BucketFence.getRow(id)));
  }
}
