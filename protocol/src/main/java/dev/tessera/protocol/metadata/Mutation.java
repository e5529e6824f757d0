package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.Retention;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One atomic change in a metadata group. */
public sealed interface Mutation {
  /** Returns the position that selects the owning group. */
  ObjectKey key();

  /** Returns about the encoded size, by which requests and log entries are bounded. */
  default int estimateBytes() {
    Condition condition =
        switch (this) {
          case PutObject put -> put.condition();
          case DeleteObject delete -> delete.condition();
          case CompleteUpload complete -> complete.condition();
          case DeleteVersion delete -> delete.condition();
          default -> Condition.NONE;
        };
    String ifMatch = condition.ifMatch();
    int fixedBytes = 200 + key().bytes().length + (ifMatch == null ? 0 : 3 * ifMatch.length());
    return fixedBytes
        + switch (this) {
          case PutObject put -> put.object().estimateBytes();
          case CompleteUpload complete -> complete.object().estimateBytes();
          case SetTags setTags -> Attribute.estimateBytes(setTags.tags());
          case CreateUpload create ->
              Attribute.estimateBytes(create.upload().headers())
                  + Attribute.estimateBytes(create.upload().tags());
          case PutPart putPart -> BlobRef.ENCODED_BYTES * putPart.part().blobs().size();
          case ChangeSettings change -> change.settings().encodedRules().length;
          case CopySettings copy -> copy.settings().encodedRules().length;
          case ExpireVersion expire -> 2 * Long.BYTES * expire.newerIds().size();
          default -> 0;
        };
  }

  /**
   * Returns whether, in a bucket without versioning, this replaces all that its key holds, and
   * depends on none of it.
   */
  default boolean isUnconditionalOverwrite() {
    return switch (this) {
      case PutObject put -> put.condition().equals(Condition.NONE) && put.object().lock() == null;
      case DeleteObject delete -> delete.condition().equals(Condition.NONE);
      default -> false;
    };
  }

  /**
   * Creates or replaces an object.
   *
   * @param eventType null for a plain PUT, and before wire version 4
   */
  @Tag(1)
  record PutObject(
      ObjectKey key, ObjectRecord object, Condition condition, @Nullable EventType eventType)
      implements Mutation {
    public PutObject(ObjectKey key, ObjectRecord object, Condition condition) {
      this(key, object, condition, null);
    }

    public PutObject withEventType(EventType newType) {
      return new PutObject(key, object, condition, newType);
    }
  }

  /**
   * Removes an object, or adds a delete marker in a bucket with versioning. A key without versions
   * is {@code OK}, or {@code NO_SUCH_KEY} with If-Match.
   *
   * @param timeMillis the timestamp of a delete marker
   */
  @Tag(2)
  record DeleteObject(ObjectKey key, Condition condition, long timeMillis) implements Mutation {
    public DeleteObject(ObjectKey key, Condition condition) {
      this(key, condition, 0);
    }
  }

  /**
   * Replaces the tags of a version, or of the current object if {@code versionId} is null.
   *
   * @param putsEmptySet whether empty {@code tags} are from a PUT and not from a DELETE, which have
   *     different events; needs wire version 4
   */
  @Tag(3)
  record SetTags(
      ObjectKey key, List<Attribute> tags, @Nullable VersionId versionId, boolean putsEmptySet)
      implements Mutation {
    public SetTags(ObjectKey key, List<Attribute> tags, @Nullable VersionId versionId) {
      this(key, tags, versionId, false);
    }

    public SetTags(ObjectKey key, List<Attribute> tags) {
      this(key, tags, null);
    }
  }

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
   * that range has no version.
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

  /**
   * Removes a version for good, unless it is locked. A missing version is {@code OK} without
   * If-Match.
   */
  @Tag(10)
  record DeleteVersion(
      ObjectKey key, VersionId versionId, Condition condition, boolean bypassesGovernance)
      implements Mutation {}

  /**
   * Stores the next revision of a bucket's settings at {@code key}, the bucket's first position.
   * Any other revision is {@code PRECONDITION_FAILED}.
   */
  @Tag(11)
  record ChangeSettings(ObjectKey key, BucketSettings settings) implements Mutation {}

  /**
   * Stores committed settings unless the group has newer ones, if it owns all of [{@code key},
   * {@code end}).
   */
  @Tag(12)
  record CopySettings(ObjectKey key, ObjectKey end, BucketSettings settings) implements Mutation {}

  /**
   * Sets or removes the retention of a version, or of the current object if {@code versionId} is
   * null.
   */
  @Tag(13)
  record SetRetention(
      ObjectKey key,
      @Nullable VersionId versionId,
      @Nullable Retention retention,
      boolean bypassesGovernance)
      implements Mutation {}

  /** Sets the legal hold of a version, or of the current object if {@code versionId} is null. */
  @Tag(14)
  record SetLegalHold(ObjectKey key, @Nullable VersionId versionId, ObjectLock.LegalHold legalHold)
      implements Mutation {}

  /**
   * Applies a lifecycle rule of {@code settingsRevision}: deletes the current object as a client
   * would, or removes any other version.
   *
   * @param fingerprint the version's {@link ObjectRecord#computeFingerprint} when the rule matched
   * @param newerIds noncurrent versions of the key that must still exist, because the rule keeps
   *     that many newer ones; needs wire version 3 unless it is empty
   * @param maxModifiedMillis unless it is 0, {@code fingerprint} is that of the version at time 0,
   *     whose time must not exceed this; needs wire version 3
   */
  @Tag(15)
  record ExpireVersion(
      ObjectKey key,
      VersionId versionId,
      long fingerprint,
      long settingsRevision,
      List<VersionId> newerIds,
      long maxModifiedMillis)
      implements Mutation {
    /**
     * Returns the expiry of {@code version}, or of an equal one up to {@code toleranceMillis}
     * later. The replicas of a cluster that was upgraded from wire version 1 may differ in an
     * object's time.
     */
    public static ExpireVersion of(
        ObjectKey key,
        ObjectRecord version,
        long settingsRevision,
        List<VersionId> newerIds,
        long toleranceMillis) {
      return new ExpireVersion(
          key,
          version.getVersion().id(),
          version.withLastModified(0).computeFingerprint(),
          settingsRevision,
          newerIds,
          version.summary().lastModifiedMillis() + toleranceMillis);
    }

    public boolean matches(ObjectRecord version) {
      return maxModifiedMillis == 0
          ? version.computeFingerprint() == fingerprint
          : version.summary().lastModifiedMillis() <= maxModifiedMillis
              && version.withLastModified(0).computeFingerprint() == fingerprint;
    }
  }

  /**
   * Aborts an upload because of its age, if the settings are still at {@code settingsRevision}.
   *
   * @param allowsClosedBucket whether it also applies in a closed bucket; needs wire version 3
   */
  @Tag(16)
  record ExpireUpload(
      ObjectKey key, String uploadId, long settingsRevision, boolean allowsClosedBucket)
      implements Mutation {}

  /**
   * Changes no object, but is recorded like any retry. Its result is {@link
   * MutationStatus#ATTEMPT_ABORTED} if a later attempt of its SDK call has a record at {@code key}.
   */
  @Tag(17)
  record CheckAttempt(ObjectKey key) implements Mutation {
    /** Precedes a bucket change. No bucket has ID 0. */
    public static final CheckAttempt ORDER_CHECK = new CheckAttempt(ObjectKey.of(0, ""));

    /** Returns the write that orders the changes of one bucket name. */
    public static CheckAttempt ofBucketName(String name) {
      return new CheckAttempt(ObjectKey.of(0, name));
    }
  }

  /** Sets the quota of the tenant {@code key}, or removes it. Needs wire version 4. */
  @Tag(20)
  record SetQuota(ObjectKey key, @Nullable Quota quota) implements Mutation {}

  /** Counts the next page of the older rows of the tenant {@code key}. Needs wire version 4. */
  @Tag(21)
  record CountTenant(ObjectKey key) implements Mutation {}

  /**
   * Removes a page of the deletions before {@code beforeMillis} from the changes of the tenant
   * {@code key}, and its row if nothing else remains. Needs wire version 4.
   */
  @Tag(22)
  record PurgeTenant(ObjectKey key, long beforeMillis) implements Mutation {}

  /**
   * Replaces {@code stored} by {@code newKey}, the same data key under another master key, if its
   * row still has it. Clients see no change. Needs wire version 4.
   */
  @Tag(94)
  record RewrapKey(EncryptionRpc.StoredKey stored, WrappedKey newKey) implements Mutation {
    @Override
    public ObjectKey key() {
      return stored.key();
    }
  }
}
