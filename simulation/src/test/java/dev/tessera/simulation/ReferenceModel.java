package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.VersionInfo;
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

  private final VersionModel versions = new VersionModel();
  private final Map<String, OpenUpload> uploads = new TreeMap<>();

  ObjectRecord getObject(ObjectKey key) {
    return versions.getObject(key);
  }

  List<VersionModel.Version> getVersions(ObjectKey key) {
    return List.copyOf(versions.getVersions(key));
  }

  OpenUpload getUpload(String uploadId) {
    return uploads.get(uploadId);
  }

  List<OpenUpload> getUploads() {
    return List.copyOf(uploads.values());
  }

  Set<BlobRef> getReferencedBlobs() {
    Set<BlobRef> blobs = new HashSet<>();
    versions.streamObjects().forEach(object -> blobs.addAll(object.content().blobs()));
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
      case Mutation.ExpireUpload expire -> expire.uploadId();
      default -> null;
    };
  }

  /** {@code assigned} is the version that the group has reported for {@code mutation}, or null. */
  MutationStatus apply(Mutation mutation, VersionInfo assigned) {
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
      case Mutation.PutObject put when put.condition().keepsContent() ->
          replaceMetadata(put, assigned);
      case Mutation.PutObject put -> replaceObject(key, put.object(), put.condition(), assigned);
      case Mutation.DeleteObject delete -> {
        MutationStatus status = checkDeletion(delete);
        if (status == MutationStatus.OK) {
          versions.addVersion(key, null, assigned);
        }
        yield status;
      }
      case Mutation.DeleteVersion delete -> {
        versions.removeVersion(key, delete.versionId());
        yield MutationStatus.OK;
      }
      case Mutation.SetTags _ when getObject(key) == null -> MutationStatus.NO_SUCH_KEY;
      case Mutation.SetTags set -> {
        versions.setTags(key, set.tags());
        yield MutationStatus.OK;
      }
      case Mutation.PutPart put -> {
        uploads.get(uploadId).parts().put(put.part().number(), put.part());
        yield MutationStatus.OK;
      }
      case Mutation.CompleteUpload complete ->
          completeUpload(complete, uploads.get(uploadId), assigned);
      case Mutation.AbortUpload _, Mutation.ExpireUpload _ -> {
        uploads.remove(uploadId);
        yield MutationStatus.OK;
      }
      default -> throw new IllegalArgumentException("The model has no mutation=" + mutation);
    };
  }

  MutationStatus checkDeletion(Mutation.DeleteObject delete) {
    ObjectKey key = delete.key();
    MutationStatus status = checkCondition(key, delete.condition());
    // A delete marker fails the condition; only a key without any version is missing.
    return status == MutationStatus.OK || getVersions(key).isEmpty()
        ? status
        : MutationStatus.PRECONDITION_FAILED;
  }

  private MutationStatus completeUpload(
      Mutation.CompleteUpload complete, OpenUpload upload, VersionInfo assigned) {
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
    MutationStatus status =
        replaceObject(complete.key(), complete.object(), complete.condition(), assigned);
    if (status == MutationStatus.OK) {
      uploads.remove(upload.record().uploadId());
    }
    return status;
  }

  private MutationStatus replaceMetadata(Mutation.PutObject put, VersionInfo assigned) {
    ObjectRecord source = getObject(put.key());
    if (assigned != null) {
      return MutationStatus.CONTENT_REQUIRED;
    }
    ObjectRecord copy = source == null ? put.object() : put.object().withContentOf(source);
    return replaceObject(put.key(), copy, put.condition(), null);
  }

  private MutationStatus replaceObject(
      ObjectKey key, ObjectRecord object, Condition condition, VersionInfo assigned) {
    MutationStatus status = checkCondition(key, condition);
    if (status == MutationStatus.OK) {
      versions.addVersion(key, object, assigned);
    }
    return status;
  }

  private MutationStatus checkCondition(ObjectKey key, Condition condition) {
    ObjectRecord current = getObject(key);
    if (condition.source() != null && (current == null || !condition.source().matches(current))) {
      return current == null ? MutationStatus.NO_SUCH_KEY : MutationStatus.SOURCE_CHANGED;
    }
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

    return MutationStatus.OK;
  }
}
