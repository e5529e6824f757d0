package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The sequential specification: one map of objects and uploads, with no groups, ranges, batches or
 * caches. It shares no logic with the production state machine.
 */
final class ReferenceModel {
  /** An upload in progress. */
  record OpenUpload(ObjectKey key, UploadRecord record, NavigableMap<Integer, PartRecord> parts) {}

  private final Map<ObjectKey, ObjectRecord> objects = new TreeMap<>();
  private final Map<String, OpenUpload> uploads = new TreeMap<>();

  ObjectRecord getObject(ObjectKey key) {
    return objects.get(key);
  }

  OpenUpload getUpload(String uploadId) {
    return uploads.get(uploadId);
  }

  List<OpenUpload> getUploads() {
    return List.copyOf(uploads.values());
  }

  Set<BlobRef> getReferencedBlobs() {
    Set<BlobRef> blobs = new HashSet<>();
    objects.values().forEach(object -> blobs.addAll(object.content().blobs()));
    uploads
        .values()
        .forEach(upload -> upload.parts().values().forEach(part -> blobs.addAll(part.blobs())));
    return blobs;
  }

  /** Returns the upload that {@code mutation} names, or null. */
  static String findUploadId(Mutation mutation) {
    return switch (mutation) {
      case Mutation.CreateUpload create -> create.upload().uploadId();
      case Mutation.PutPart put -> put.uploadId();
      case Mutation.CompleteUpload complete -> complete.object().multipart().uploadId();
      case Mutation.AbortUpload abort -> abort.uploadId();
      default -> null;
    };
  }

  MutationStatus apply(Mutation mutation) {
    ObjectKey key = mutation.key();
    String uploadId = findUploadId(mutation);
    if (mutation instanceof Mutation.CreateUpload create) {
      uploads.put(uploadId, new OpenUpload(key, create.upload(), new TreeMap<>()));
      return MutationStatus.OK;
    }
    if (uploadId != null && !uploads.containsKey(uploadId)) {
      return MutationStatus.NO_SUCH_UPLOAD;
    }
    return switch (mutation) {
      case Mutation.PutObject put -> replaceObject(key, put.object(), put.condition());
      case Mutation.DeleteObject delete ->
          objects.containsKey(key)
              ? replaceObject(key, null, delete.condition())
              : MutationStatus.OK;
      case Mutation.SetTags set ->
          objects.computeIfPresent(key, (_, object) -> object.withTags(set.tags())) == null
              ? MutationStatus.NO_SUCH_KEY
              : MutationStatus.OK;
      case Mutation.PutPart put -> {
        uploads.get(uploadId).parts().put(put.part().number(), put.part());
        yield MutationStatus.OK;
      }
      case Mutation.CompleteUpload complete -> completeUpload(complete, uploads.get(uploadId));
      case Mutation.AbortUpload _ -> {
        uploads.remove(uploadId);
        yield MutationStatus.OK;
      }
      default -> throw new IllegalArgumentException("The model has no mutation=" + mutation);
    };
  }

  private MutationStatus completeUpload(Mutation.CompleteUpload complete, OpenUpload upload) {
    List<PartRecord> parts =
        complete.object().multipart().parts().stream()
            .map(part -> upload.parts().get(part.number()))
            .toList();
    if (parts.contains(null)
        || !parts.stream()
            .flatMap(part -> part.blobs().stream())
            .toList()
            .equals(complete.object().content().blobs())) {
      return MutationStatus.INVALID_PART;
    }
    MutationStatus status = replaceObject(complete.key(), complete.object(), complete.condition());
    if (status == MutationStatus.OK) {
      uploads.remove(upload.record().uploadId());
    }
    return status;
  }

  private MutationStatus replaceObject(ObjectKey key, ObjectRecord object, Condition condition) {
    ObjectRecord current = objects.get(key);
    if (condition.ifMatch() != null) {
      if (current == null) {
        return MutationStatus.NO_SUCH_KEY;
      }
      if (!List.of("*", current.summary().etag()).contains(condition.ifMatch())) {
        return MutationStatus.PRECONDITION_FAILED;
      }
    }
    if (condition.ifAbsent() && current != null) {
      return MutationStatus.PRECONDITION_FAILED;
    }
    objects.compute(key, (_, _) -> object);
    return MutationStatus.OK;
  }
}
