package dev.tessera.metadata.state;

import dev.tessera.metadata.state.row.VersionRows;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares a mutation with the rows of its key, as the earlier mutations of a batch left them. */
record EffectPredictor(ObjectChanges objects, VersionRows versions, UploadChanges uploads) {
  MutationEffect predictEffect(Mutation mutation, BucketSettings settings) {
    ObjectKey key = mutation.key();
    boolean isInEffect =
        switch (mutation) {
          case Mutation.PutObject put ->
              isUnconditional(put.condition(), settings)
                  && hasVersion(key, null, stored -> hasEqualContent(stored, put.object()));
          case Mutation.DeleteObject delete ->
              isUnconditional(delete.condition(), settings)
                  && objects.getSlot(key).getObject() == null;
          case Mutation.DeleteVersion delete ->
              isUnconditional(delete.condition(), settings)
                  && findVersion(key, delete.versionId()) == null;
          case Mutation.PutPart put -> hasEqualPart(put);
          case Mutation.SetTags set ->
              hasVersion(key, set.versionId(), stored -> stored.tags().equals(set.tags()));
          case Mutation.SetRetention set ->
              hasVersion(
                  key,
                  set.versionId(),
                  stored -> Objects.equals(stored.getLock().retention(), set.retention()));
          case Mutation.SetLegalHold set ->
              hasVersion(
                  key, set.versionId(), stored -> stored.getLock().legalHold() == set.legalHold());
          default -> false;
        };
    if (!isInEffect) {
      return MutationEffect.CHANGE;
    }
    if (!(mutation instanceof Mutation.PutObject || mutation instanceof Mutation.DeleteObject)) {
      return MutationEffect.NONE;
    }
    return switch (settings.versioning()) {
      case NEVER_ENABLED -> MutationEffect.NONE;
      case ENABLED -> MutationEffect.EQUAL_VERSION;
      // The write replaces the null version, which may be a noncurrent one with other content.
      case SUSPENDED -> isLatestVersionNull(key) ? MutationEffect.NONE : MutationEffect.CHANGE;
    };
  }

  /** Returns whether {@code mutation} is a deletion that finds an object, version or upload. */
  boolean hasDeletionTarget(Mutation mutation) {
    ObjectKey key = mutation.key();
    return switch (mutation) {
      case Mutation.DeleteObject _ -> objects.getSlot(key).getObject() != null;
      case Mutation.DeleteVersion delete -> findVersion(key, delete.versionId()) != null;
      case Mutation.AbortUpload abort -> uploads.hasUpload(key, abort.uploadId());
      default -> false;
    };
  }

  private static boolean isUnconditional(Condition condition, BucketSettings settings) {
    return condition.ifMatch() == null
        && !condition.ifAbsent()
        && (!condition.keepsVersions()
            || settings.versioning() == BucketSettings.Versioning.ENABLED);
  }

  /** A stored lock may be the bucket's default, which only a new version gets. */
  private static boolean hasEqualContent(ObjectRecord stored, ObjectRecord object) {
    return stored.summary().etag().equals(object.summary().etag())
        && Encryption.hasSameType(stored.content().encryption(), object.content().encryption())
        && stored.headers().equals(object.headers())
        && stored.tags().equals(object.tags())
        && Objects.equals(stored.checksum(), object.checksum())
        && (object.lock() == null || stored.getLock().equals(object.getLock()));
  }

  private boolean isLatestVersionNull(ObjectKey key) {
    ObjectRecord latest = findVersion(key, null);
    return latest != null && latest.getVersion().id().isNull();
  }

  private boolean hasEqualPart(Mutation.PutPart put) {
    PartRecord stored = uploads.findPart(put.key(), put.uploadId(), put.part().number());
    return stored != null
        && stored.summary().etag().equals(put.part().summary().etag())
        && Objects.equals(stored.checksum(), put.part().checksum());
  }

  private boolean hasVersion(
      ObjectKey key, @Nullable VersionId id, Predicate<ObjectRecord> predicate) {
    ObjectRecord version = findVersion(key, id);
    return version != null && !version.isDeleteMarker() && predicate.test(version);
  }

  /** Returns version {@code id}, or the latest version if that is null. */
  private @Nullable ObjectRecord findVersion(ObjectKey key, @Nullable VersionId id) {
    ObjectRecord current = objects.getSlot(key).getObject();
    return id == null ? versions.findLatest(key, current) : versions.findVersion(key, current, id);
  }
}
