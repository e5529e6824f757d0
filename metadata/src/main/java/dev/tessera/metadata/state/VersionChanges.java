package dev.tessera.metadata.state;

import dev.tessera.metadata.state.row.VersionRows;
import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates the mutations of one batch that create, change or remove versions. */
final class VersionChanges {
  /** Keeps the times of a key with over 1,000 writes per second from running ahead. */
  private static final long MAX_TIME_ADVANCE_MILLIS = 5_000;

  private final ObjectChanges objects;
  private final VersionRows rows;
  private final Consumer<RecordChange> onChange;
  private final GroupCommand.Batch batch;
  private final LockRules locks;

  VersionChanges(
      ObjectChanges objects,
      VersionRows rows,
      Consumer<RecordChange> onChange,
      GroupCommand.Batch batch) {
    this.objects = objects;
    this.rows = rows;
    this.onChange = onChange;
    this.batch = batch;
    this.locks = new LockRules(batch.minWallClockMillis());
  }

  /**
   * Makes {@code object} the latest version. With suspended versioning, it replaces the null
   * version.
   */
  MutationResult addVersion(
      Mutation mutation, ObjectRecord object, boolean isMarker, BucketSettings settings) {
    ObjectKey key = mutation.key();
    boolean enabled = settings.versioning() == BucketSettings.Versioning.ENABLED;
    ObjectRecord latest = findVersion(key, null);
    ObjectRecord replaced = enabled ? null : findVersion(key, VersionId.NULL);
    if (replaced != null) {
      destroyVersion(mutation, replaced);
    }
    long timeMillis = object.summary().lastModifiedMillis();
    long sequence = 1;
    if (latest != null) {
      VersionInfo previous = latest.getVersion();
      long latestMillis = latest.summary().lastModifiedMillis();
      // Clients order a key's versions and delete markers by their times.
      boolean advances = batch.ordersTimes() && latestMillis < timeMillis + MAX_TIME_ADVANCE_MILLIS;
      timeMillis = Math.max(timeMillis, advances ? latestMillis + 1 : latestMillis);
      sequence = previous.id().sequence() + 1;
      if (enabled || !previous.id().isNull()) {
        unlinkVersion(mutation, latest);
        // A gateway whose clock is behind must not shorten the period of a lifecycle rule.
        long sinceMillis = Math.max(Math.max(1, timeMillis), batch.minWallClockMillis());
        updateVersion(key, latest, latest.withVersion(previous.withNoncurrentSince(sinceMillis)));
      }
    }
    VersionInfo info =
        new VersionInfo(new VersionId(sequence, enabled ? createNonce(key) : 0), isMarker, 0);
    ObjectRecord version =
        locks.applyDefault(
            object.withVersion(info).withLastModified(timeMillis), settings.defaultRetention());
    if (!isMarker
        && version.summary().equals(object.summary())
        && version.getLock().equals(object.getLock())) {
      objects.getSlot(key).setObject(version, mutation);
    } else {
      storeVersion(key, version);
    }
    onChange.accept(new RecordChange.Version(key, null, version, /* keepsContent= */ false));
    return new MutationResult(MutationStatus.OK, info);
  }

  /** Returns whether a new object at {@code key} would destroy the content of a version. */
  boolean isDestructive(ObjectKey key, BucketSettings settings) {
    ObjectRecord replaced =
        settings.versioning() == BucketSettings.Versioning.ENABLED
            ? null
            : findVersion(key, VersionId.NULL);
    return replaced != null && !replaced.isDeleteMarker();
  }

  /** Returns the size of the object, minus that of the version that it would destroy. */
  long computeGrowthBytes(Mutation.PutObject put, BucketSettings settings) {
    ObjectRecord replaced =
        switch (settings.versioning()) {
          case NEVER_ENABLED -> objects.getSlot(put.key()).getObject();
          case ENABLED -> null;
          case SUSPENDED -> findVersion(put.key(), VersionId.NULL);
        };
    return put.object().summary().size() - (replaced == null ? 0 : replaced.summary().size());
  }

  /** Returns {@code OK} if {@code source} is null, or is still as its copy has read it. */
  MutationStatus checkSource(ObjectKey key, Condition.@Nullable Source source) {
    if (source == null) {
      return MutationStatus.OK;
    }
    VersionId id = source.versionId();
    ObjectRecord version = id == null ? objects.getSlot(key).getObject() : findVersion(key, id);
    if (version == null) {
      return id == null ? MutationStatus.NO_SUCH_KEY : MutationStatus.NO_SUCH_VERSION;
    }
    return source.matches(version) ? MutationStatus.OK : MutationStatus.SOURCE_CHANGED;
  }

  /** Deletes a key of a bucket with versioning. */
  MutationResult addMarker(Mutation.DeleteObject mutation, BucketSettings settings) {
    ObjectRecord latest = findVersion(mutation.key(), null);
    Condition condition = mutation.condition();
    if (latest == null && condition.ifMatch() != null) {
      return MutationResult.of(MutationStatus.NO_SUCH_KEY);
    } else if (latest != null
        && (latest.isDeleteMarker()
            ? condition.ifMatch() != null
            : !condition.permitsReplacing(latest))) {
      return MutationResult.of(MutationStatus.PRECONDITION_FAILED);
    }
    // The key has no object, as the client wishes, and another marker would only take space.
    if (batch.diskFull()
        && batch.deletesWhenFull()
        && !hasDeletableVersion(mutation.key(), settings)) {
      return MutationResult.OK;
    }
    return addMarker(mutation, mutation.timeMillis(), settings);
  }

  MutationResult deleteVersion(Mutation.DeleteVersion mutation) {
    ObjectRecord version = findVersion(mutation.key(), mutation.versionId());
    if (version == null) {
      return mutation.condition().ifMatch() == null
          ? MutationResult.OK
          : MutationResult.of(MutationStatus.NO_SUCH_VERSION);
    }
    return mutation.condition().permitsReplacing(version)
        ? removeVersion(mutation, version, mutation.bypassesGovernance())
        : MutationResult.of(MutationStatus.PRECONDITION_FAILED);
  }

  /**
   * Does nothing if the rules, the version or the newer versions that the rule keeps have changed
   * since the leader read them.
   */
  MutationResult expireVersion(Mutation.ExpireVersion mutation, BucketSettings settings) {
    ObjectKey key = mutation.key();
    ObjectRecord version = findVersion(key, mutation.versionId());
    if (version == null
        || settings.revision() != mutation.settingsRevision()
        || !mutation.matches(version)
        || !mutation.newerIds().stream().allMatch(id -> isNoncurrentObject(key, id))) {
      return MutationResult.of(MutationStatus.PRECONDITION_FAILED);
    }
    if (version.getVersion().isLatest()
        && settings.versioning() != BucketSettings.Versioning.NEVER_ENABLED) {
      if (!version.isDeleteMarker()) {
        return addMarker(mutation, batch.minWallClockMillis(), settings);
      } else if (rows.findPredecessor(key, version) != null) {
        return MutationResult.of(MutationStatus.PRECONDITION_FAILED);
      }
    }
    return removeVersion(mutation, version, false);
  }

  MutationResult setTags(Mutation.SetTags mutation) {
    return changeObject(
        mutation.key(),
        mutation.versionId(),
        object -> updateVersion(mutation.key(), object, object.withTags(mutation.tags())));
  }

  MutationResult setRetention(Mutation.SetRetention mutation) {
    return changeObject(
        mutation.key(),
        mutation.versionId(),
        object -> {
          ObjectLock lock = object.getLock();
          MutationStatus status =
              locks.checkRetentionChange(lock, mutation.retention(), mutation.bypassesGovernance());
          return status == MutationStatus.OK
              ? updateVersion(
                  mutation.key(),
                  object,
                  object.withLock(new ObjectLock(mutation.retention(), lock.legalHold())))
              : MutationResult.of(status);
        });
  }

  MutationResult setLegalHold(Mutation.SetLegalHold mutation) {
    return changeObject(
        mutation.key(),
        mutation.versionId(),
        object ->
            updateVersion(
                mutation.key(),
                object,
                object.withLock(
                    new ObjectLock(object.getLock().retention(), mutation.legalHold()))));
  }

  /** Reports no change, because nothing is derived from a wrapped key. */
  MutationStatus rewrapKey(Mutation.RewrapKey mutation) {
    ObjectRecord version = findVersion(mutation.key(), mutation.stored().versionId());
    Encryption encryption = version == null ? null : version.content().encryption();
    if (version == null
        || encryption == null
        || !encryption.key().equals(mutation.stored().wrappedKey())) {
      return MutationStatus.PRECONDITION_FAILED;
    }
    Encryption rewrapped = new Encryption(mutation.newKey(), encryption.parts());
    storeVersion(mutation.key(), version.withContent(version.content().withEncryption(rewrapped)));
    return MutationStatus.OK;
  }

  private boolean isNoncurrentObject(ObjectKey key, VersionId id) {
    ObjectRecord version = findVersion(key, id);
    return version != null
        && !version.getVersion().isLatest()
        && !version.isDeleteMarker()
        && version.getVersion().id().equals(id); // A replaced null version has another sequence.
  }

  private MutationResult addMarker(Mutation mutation, long timeMillis, BucketSettings settings) {
    if (batch.diskFull() && !batch.deletesWhenFull()) {
      return MutationResult.of(MutationStatus.STORAGE_FULL);
    }
    ObjectRecord marker =
        new ObjectRecord(
            new ObjectSummary(0, timeMillis, ""),
            new Content(new byte[0], List.of()),
            List.of(),
            List.of(),
            null,
            null);
    return addVersion(mutation, marker, true, settings);
  }

  /**
   * Returns whether a marker at {@code key} would hide an object or replace the null version. Other
   * markers are unlimited in number, so they could use up the reserve of a full disk.
   */
  private boolean hasDeletableVersion(ObjectKey key, BucketSettings settings) {
    ObjectRecord latest = findVersion(key, null);
    return (latest != null && !latest.isDeleteMarker())
        || (settings.versioning() != BucketSettings.Versioning.ENABLED
            && findVersion(key, VersionId.NULL) != null);
  }

  /** Removes a version for good. If it was the latest, its predecessor becomes the latest. */
  private MutationResult removeVersion(
      Mutation mutation, ObjectRecord version, boolean bypassesGovernance) {
    MutationStatus status = locks.checkRemoval(version.getLock(), bypassesGovernance);
    if (status != MutationStatus.OK) {
      return MutationResult.of(status);
    }
    destroyVersion(mutation, version);
    ObjectRecord predecessor =
        version.getVersion().isLatest() && version.version() != null
            ? rows.findPredecessor(mutation.key(), version)
            : null;
    VersionInfo removed = version.getVersion();
    if (removed.id().isNull() && !removed.isLatest() && batch.keepsNullIndex()) {
      rows.putNullIndex(mutation.key(), removed.id());
    } else if (version.version() != null
        && removed.isLatest()
        && (removed.id().isNull() || predecessor == null)) {
      rows.deleteNullIndex(mutation.key());
    }
    if (predecessor != null) {
      unlinkVersion(mutation, predecessor);
      updateVersion(
          mutation.key(),
          predecessor,
          predecessor.withVersion(predecessor.getVersion().withNoncurrentSince(0)));
    }
    return new MutationResult(MutationStatus.OK, version.version());
  }

  /** Applies {@code change} to version {@code id}, or to the current object if that is null. */
  private MutationResult changeObject(
      ObjectKey key, @Nullable VersionId id, Function<ObjectRecord, MutationResult> change) {
    ObjectRecord object = id == null ? objects.getSlot(key).getObject() : findVersion(key, id);
    if (object == null) {
      return MutationResult.of(
          id == null ? MutationStatus.NO_SUCH_KEY : MutationStatus.NO_SUCH_VERSION);
    }
    return object.isDeleteMarker()
        ? MutationResult.of(MutationStatus.DELETE_MARKER)
        : change.apply(object);
  }

  private MutationResult updateVersion(ObjectKey key, ObjectRecord before, ObjectRecord after) {
    storeVersion(key, after);
    onChange.accept(new RecordChange.Version(key, before, after, /* keepsContent= */ true));
    return new MutationResult(MutationStatus.OK, after.version());
  }

  private void destroyVersion(Mutation mutation, ObjectRecord version) {
    unlinkVersion(mutation, version);
    onChange.accept(
        new RecordChange.Version(mutation.key(), version, null, /* keepsContent= */ false));
  }

  /** Returns version {@code id}, or the latest version if that is null. */
  private @Nullable ObjectRecord findVersion(ObjectKey key, @Nullable VersionId id) {
    ObjectRecord current = objects.getSlot(key).getObject();
    return id == null ? rows.findLatest(key, current) : rows.findVersion(key, current, id);
  }

  private void storeVersion(ObjectKey key, ObjectRecord version) {
    if (version.isCurrentObject()) {
      objects.getSlot(key).setAdjustedObject(version);
    } else {
      rows.putVersion(key, version);
    }
  }

  /** Removes the row of {@code version}, and keeps its blobs. */
  private void unlinkVersion(Mutation mutation, ObjectRecord version) {
    if (version.isCurrentObject()) {
      objects.getSlot(mutation.key()).setObject(null, mutation);
    } else {
      rows.removeVersion(mutation.key(), version.getVersion());
    }
  }

  /**
   * A sequence is reused only after a client has seen its version, and so in a later batch. That
   * may be one of another group, which counts through the same versions.
   */
  private long createNonce(ObjectKey key) {
    int groupId = batch.ordersTimes() ? batch.requests().getFirst().groupId() : 0;
    long batchHash = batch.version() * 0x9e3779b97f4a7c15L + groupId * 0xc2b2ae3d27d4eb4fL;
    return (batchHash + KeyHashes.hashKey(key)) << 1 | 1;
  }
}
