package dev.tessera.metadata.state;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.event.EventChanges;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.MeteredView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.metadata.state.row.VersionRows;
import dev.tessera.metadata.state.tenant.TenantChanges;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates the mutations of one batch in order. Each sees the effects of those before it. */
final class BatchTransaction {
  private final MeteredView view;
  private final long readLimitBytes;
  private final EpochRecord record;
  private final int minGeneration;
  private final boolean diskFull;
  private final ObjectChanges objects;
  private final UploadChanges uploads;
  private final VersionRows versionRows;
  private final VersionChanges versions;
  private final @Nullable DateConflicts dateConflicts;
  private final DateHistory initialDates;

  /** False for a batch of wire version 1, which stored the time of each object as it was sent. */
  private final boolean raisesTimes;

  private final Map<Long, BucketFence> fences = new HashMap<>();
  private final Set<Long> changedFences = new TreeSet<>();

  /** The buckets that had no tenants before this batch changed their fence. */
  private final Set<Long> bucketsWithoutTenants = new HashSet<>();

  private final BlobChanges blobChanges;
  private final TenantChanges tenants;
  private final EventChanges events;
  private boolean isFull;
  private boolean isOverwritten;

  /** Whether the current mutation may be the retry of a call that has applied. */
  private boolean mayRepeatCall;

  /** Whether that retry leaves its key as it is. It then has no event of its own. */
  private boolean repeatsEvent;

  private WriteRequest.@Nullable Origin origin;

  /** The change that the event of the current mutation describes. */
  private RecordChange.@Nullable Version mainChange;

  BatchTransaction(
      KeyValueView store,
      ValueBuffer buffer,
      EpochRecord record,
      int minGeneration,
      GroupCommand.Batch batch,
      CallHistory calls,
      long dateLimitMillis,
      DateHistory dates,
      BlobChanges blobChanges,
      EventChanges events,
      @Nullable KeyRange outgoingRange) {
    this.blobChanges = blobChanges;
    this.events = events;
    this.initialDates = dates;
    this.diskFull = batch.diskFull();
    this.view = new MeteredView(store);
    this.record = record;
    this.tenants =
        new TenantChanges(
            view,
            new TenantChanges.Context(
                record,
                outgoingRange,
                batch.computeUniqueNumber(),
                dateLimitMillis,
                batch.maxReadBytes()));
    this.minGeneration = minGeneration;
    this.objects = new ObjectChanges(view, buffer, batch.requests(), record);
    this.uploads = new UploadChanges(view, buffer, this::reportChange);
    this.versionRows = new VersionRows(view, buffer);
    this.versions = new VersionChanges(objects, versionRows, this::reportChange, batch);
    this.dateConflicts =
        batch.ordersTimes()
            ? new DateConflicts(objects, calls, batch.minWallClockMillis(), dateLimitMillis, dates)
            : null;
    this.raisesTimes =
        batch.minWallClockMillis() != 0
            || batch.requests().stream().anyMatch(request -> !request.origins().isEmpty());
    this.readLimitBytes =
        batch.maxReadBytes() == 0 ? Long.MAX_VALUE : view.getByteCount() + batch.maxReadBytes();
  }

  /**
   * Precedes the reads for each mutation, so that its own reads cannot keep it from applying.
   *
   * @param isOverwritten see {@link GroupCommand.Batch#overwrittenIndexes}
   */
  void beginMutation(boolean isOverwritten, WriteRequest.@Nullable Origin origin) {
    this.origin = origin;
    this.isOverwritten = isOverwritten;
    mayRepeatCall = false;
    repeatsEvent = false;
    mainChange = null;
    // Every replica must stop at the same mutation, so the reads of a mutation are part of the log
    // format. BatchLimitTest pins them.
    isFull = view.getByteCount() >= readLimitBytes;
  }

  MutationResult applyMutation(Mutation mutation) {
    if (isFull) {
      return MutationResult.of(MutationStatus.BATCH_FULL);
    }
    // The cached row of a key that has moved differs between replicas, so it must not be read.
    MutationResult result =
        dateConflicts == null || !record.ownsRange(KeyRange.ofKey(mutation.key()))
            ? evaluateMutation(mutation)
            : dateConflicts.trackWrite(mutation, () -> evaluateMutation(mutation));
    if (result.status() == MutationStatus.OK && !repeatsEvent) {
      addEvent(mutation);
    }
    return result;
  }

  private void addEvent(Mutation mutation) {
    RecordChange.Version change = mainChange;
    NotificationSettings settings =
        getFence(mutation.key().getBucketId()).getSettings().notifications();
    if (settings == null) {
      return;
    }
    if (change != null) {
      ObjectRecord after = change.after();
      events.addWrite(
          settings,
          mutation,
          after == null ? requireNonNull(change.before()) : after,
          after == null);
    } else if (isOverwritten && mutation.isUnconditionalOverwrite()) {
      events.addOverwrittenWrite(settings, mutation, getLaterVersion());
    }
  }

  /**
   * Returns whether the event of an overwritten write can be ordered just before that of its
   * overwrite. The deletion that has replaced a PUT has no event if it found the key missing.
   */
  private boolean canOrderEvent(Mutation mutation) {
    boolean isPutOfMissingKey =
        mutation instanceof Mutation.PutObject
            && objects.getSlot(mutation.key()).getObject() == null;
    return !isPutOfMissingKey
        && hasOwnedSinceArrival(mutation.key())
        && events.coversVersion(getLaterVersion());
  }

  /** Only then do this group's versions order an overwritten write among the events of its key. */
  private boolean hasOwnedSinceArrival(ObjectKey key) {
    return record.ranges().stream()
        .anyMatch(
            owned -> owned.range().contains(key) && owned.arrivalVersion() < getLaterVersion());
  }

  /** See {@link WriteRequest.Arrival#laterVersion}. */
  private long getLaterVersion() {
    WriteRequest.Arrival arrival = origin == null ? null : origin.arrival();
    return arrival == null ? 0 : arrival.laterVersion();
  }

  /**
   * Returns whether {@code mutation}, which got {@code result}, has replaced all of its key. A
   * possible retry has not: its call took effect earlier, so no write can be ordered just before
   * it.
   */
  boolean hasOverwritten(Mutation mutation, MutationResult result) {
    return result.status() == MutationStatus.OK
        && !mayRepeatCall
        && mutation.isUnconditionalOverwrite()
        && !getFence(mutation.key().getBucketId()).isVersioned();
  }

  /**
   * Marks {@code mutation}, whose key the group owns, as a possible retry of an applied call, and
   * returns what it would change. A full batch applies nothing more.
   */
  MutationEffect predictRetryEffect(Mutation mutation) {
    mayRepeatCall = true;
    MutationEffect effect =
        isFull
            ? MutationEffect.NONE
            : new EffectPredictor(objects, versionRows, uploads)
                .predictEffect(mutation, getFence(mutation.key().getBucketId()).getSettings());
    repeatsEvent = effect == MutationEffect.NONE;
    return effect;
  }

  /** Returns whether {@code mutation} may succeed on a full disk without freeing space. */
  boolean succeedsWithoutFreeingSpace(Mutation mutation) {
    // The first three fail on a full disk. A completion and new settings can lead to free space.
    return !(mutation instanceof Mutation.PutObject
            || mutation instanceof Mutation.PutPart
            || mutation instanceof Mutation.CreateUpload
            || mutation instanceof Mutation.CompleteUpload
            || mutation instanceof Mutation.ChangeSettings)
        && !isFull
        && record.ownsRange(KeyRange.ofKey(mutation.key()))
        && !new EffectPredictor(objects, versionRows, uploads).hasDeletionTarget(mutation);
  }

  private MutationResult evaluateMutation(Mutation mutation) {
    ObjectKey key = mutation.key();
    KeyRange range =
        switch (mutation) {
          case Mutation.CloseBucket close -> new KeyRange(key, close.end());
          case Mutation.ReopenBucket reopen -> new KeyRange(key, reopen.end());
          case Mutation.CopySettings copy -> new KeyRange(key, copy.end());
          default -> KeyRange.ofKey(key);
        };
    if (!record.ownsRange(range)) {
      return MutationResult.of(MutationStatus.WRONG_RANGE);
    }
    BucketFence fence = getFence(key.getBucketId());
    BucketSettings settings = fence.getSettings();
    return switch (mutation) {
      case Mutation.CloseBucket close -> closeBucket(close);
      case Mutation.ReopenBucket reopen ->
          mergeFence(key.getBucketId(), new BucketFence(reopen.attempt(), false, null));
      // Allowed in a closed bucket, so that the uploads of a deleted bucket expire.
      case Mutation.AbortUpload abort -> abortUpload(key, abort.uploadId());
      case Mutation.ExpireUpload expire when expire.allowsClosedBucket() ->
          expireUpload(expire, settings);
      case Mutation.CountTenant _, Mutation.PurgeTenant _ ->
          MutationResult.of(tenants.applyMutation(findTenantSettings(key), mutation));
      // The deletion of a closed bucket may still be undone.
      case Mutation.RewrapKey rewrap ->
          MutationResult.of(
              rewrap.stored().versionId() == null
                  ? uploads.rewrapKey(rewrap)
                  : versions.rewrapKey(rewrap));
      case Mutation _ when fence.closed() -> MutationResult.of(MutationStatus.BUCKET_CLOSED);
      case Mutation.CheckAttempt _ -> MutationResult.OK;
      case Mutation _ when isOverwritten && fence.isVersioned() ->
          MutationResult.of(MutationStatus.OVERTAKEN);
      case Mutation _
          when isOverwritten && settings.notifications() != null && !canOrderEvent(mutation) ->
          MutationResult.of(MutationStatus.OVERTAKEN);
      case Mutation.PutObject put when isOverwritten -> {
        blobChanges.addGarbage(put.object().content().blobs());
        yield MutationResult.OK;
      }
      case Mutation.DeleteObject _ when isOverwritten -> MutationResult.OK;
      case Mutation.PutObject put ->
          addReferences(
              put.object().content().blobs(), () -> putObject(put, put.object(), put.condition()));
      case Mutation.DeleteObject delete when fence.isVersioned() ->
          versions.addMarker(delete, settings);
      case Mutation.DeleteObject delete ->
          objects.getSlot(key).getObject() == null && delete.condition().ifMatch() == null
              ? MutationResult.OK
              : putObject(delete, null, delete.condition());
      case Mutation.DeleteVersion delete -> versions.deleteVersion(delete);
      case Mutation.SetTags _, Mutation.CreateUpload _ when diskFull ->
          MutationResult.of(MutationStatus.STORAGE_FULL);
      case Mutation.SetTags setTags -> versions.setTags(setTags);
      case Mutation.SetRetention _, Mutation.SetLegalHold _ when !settings.lockEnabled() ->
          MutationResult.of(MutationStatus.LOCK_NOT_ENABLED);
      case Mutation.SetRetention set -> versions.setRetention(set);
      case Mutation.SetLegalHold set -> versions.setLegalHold(set);
      case Mutation.CreateUpload create
          when create.upload().lock() != null && !settings.lockEnabled() ->
          MutationResult.of(MutationStatus.LOCK_NOT_ENABLED);
      case Mutation.CreateUpload create -> {
        uploads.createUpload(key, create.upload());
        yield MutationResult.OK;
      }
      case Mutation.PutPart putPart ->
          addReferences(putPart.part().blobs(), () -> putPart(putPart));
      case Mutation.CompleteUpload complete -> completeUpload(complete);
      case Mutation.ChangeSettings change ->
          change.settings().revision() == settings.revision() + 1
              ? mergeSettings(key.getBucketId(), change.settings())
              : MutationResult.of(MutationStatus.PRECONDITION_FAILED);
      case Mutation.CopySettings copy -> mergeSettings(key.getBucketId(), copy.settings());
      case Mutation.SetQuota _ ->
          MutationResult.of(tenants.applyMutation(findTenantSettings(key), mutation));
      case Mutation.ExpireVersion expire -> versions.expireVersion(expire, settings);
      case Mutation.ExpireUpload expire -> expireUpload(expire, settings);
    };
  }

  DateHistory getDates() {
    return dateConflicts == null ? initialDates : dateConflicts.getDates();
  }

  /** Returns whether a later mutation of the batch has written the object of {@code mutation}. */
  boolean isSuperseded(Mutation mutation) {
    return objects.getSlot(mutation.key()).isSuperseded(mutation);
  }

  /** Adds the changed rows to {@code changes}. */
  void saveTo(WriteSet changes) {
    objects.saveTo(changes);
    uploads.saveTo(changes);
    versionRows.saveTo(changes);
    tenants.saveTo(changes);
    changedFences.forEach(bucketId ->
        changes.put(BucketFence.getRow(bucketId), BucketFence.CODEC.encode(getFence(bucketId))));
  }

  /** The one hook for everything that is derived from versions, uploads and parts. */
  private void reportChange(RecordChange change) {
    blobChanges.addReferences(change.key(), change.getAddedBlobs());
    blobChanges.addGarbage(change.getReleasedBlobs());
    // A version that only changes its rank is a side effect of one that is created or removed.
    if (change instanceof RecordChange.Version version
        && (mainChange == null || !version.keepsContent())) {
      mainChange = version;
    }
    TenantSettings settings = findTenantSettings(change.key());
    if (settings != null && change instanceof RecordChange.Version version) {
      tenants.recordVersion(settings, version.key(), version.before(), version.after());
    } else if (settings != null && change instanceof RecordChange.Part part) {
      tenants.recordPart(settings, part.key(), part.uploadId(), part.before(), part.after());
    }
  }

  /** {@code growthBytes} may read rows, so it runs only in a bucket with tenants. */
  private boolean exceedsQuota(ObjectKey key, LongSupplier growthBytes) {
    TenantSettings settings = findTenantSettings(key);
    return settings != null && tenants.exceedsQuota(settings, key, growthBytes.getAsLong());
  }

  /** Runs a write that refers to new blobs. If it is rejected, nothing will ever refer to them. */
  private MutationResult addReferences(List<BlobRef> blobs, Supplier<MutationResult> write) {
    boolean fenced = false;
    for (BlobRef blob : blobs) {
      fenced |= blob.generation() < minGeneration;
    }
    MutationResult result =
        fenced
            ? MutationResult.of(MutationStatus.GENERATION_FENCED)
            : diskFull ? MutationResult.of(MutationStatus.STORAGE_FULL) : write.get();
    if (result.status() != MutationStatus.OK) {
      blobChanges.addGarbage(blobs);
    }
    return result;
  }

  /** Replaces the object, or removes it if {@code object} is null. */
  private MutationResult putObject(
      Mutation mutation, @Nullable ObjectRecord object, Condition condition) {
    ObjectChanges.Slot slot = objects.getSlot(mutation.key());
    ObjectRecord previous = slot.getObject();
    BucketFence fence = getFence(mutation.key().getBucketId());
    if (object != null && object.lock() != null && !fence.getSettings().lockEnabled()) {
      return MutationResult.of(MutationStatus.LOCK_NOT_ENABLED);
    }
    // The replaced row would stay as a noncurrent version, and no two rows may share a blob.
    if (condition.keepsContent() && fence.isVersioned()) {
      return MutationResult.of(MutationStatus.CONTENT_REQUIRED);
    }
    MutationStatus sourceStatus = versions.checkSource(mutation.key(), condition.source());
    if (sourceStatus != MutationStatus.OK) {
      return MutationResult.of(sourceStatus);
    }
    if (previous == null && condition.ifMatch() != null) {
      return MutationResult.of(MutationStatus.NO_SUCH_KEY);
    }
    if (previous != null && !condition.permitsReplacing(previous)) {
      return MutationResult.of(MutationStatus.PRECONDITION_FAILED);
    }
    if (condition.keepsVersions() && versions.isDestructive(mutation.key(), fence.getSettings())) {
      return MutationResult.of(MutationStatus.OVERWRITE_DENIED);
    }
    // A completion only turns parts, which are counted already, into an object.
    if (mutation instanceof Mutation.PutObject put
        && exceedsQuota(put.key(), () -> versions.computeGrowthBytes(put, fence.getSettings()))) {
      return MutationResult.of(MutationStatus.QUOTA_EXCEEDED);
    }
    if (object != null && fence.isVersioned()) {
      return versions.addVersion(mutation, object, false, fence.getSettings());
    }
    long previousMillis =
        previous == null ? Long.MIN_VALUE : previous.summary().lastModifiedMillis();
    if (object != null && condition.keepsContent()) {
      return replaceMetadata(mutation.key(), requireNonNull(previous), object);
    }
    ObjectRecord stored = object;
    if (raisesTimes && object != null && object.summary().lastModifiedMillis() < previousMillis) {
      stored = object.withLastModified(previousMillis);
      slot.setAdjustedObject(stored);
    } else {
      slot.setObject(object, mutation);
    }
    reportChange(
        new RecordChange.Version(mutation.key(), previous, stored, /* keepsContent= */ false));
    return MutationResult.OK;
  }

  /**
   * Stores {@code copy} with the content of {@code source}. The mutation names no blob, so neither
   * the generation fence nor a rejection can affect those of {@code source}.
   */
  private MutationResult replaceMetadata(ObjectKey key, ObjectRecord source, ObjectRecord copy) {
    if (!copy.content().blobs().isEmpty()) {
      throw new IllegalStateException("A copy that keeps its content has blobs, at key=" + key);
    }
    long timeMillis =
        Math.max(source.summary().lastModifiedMillis(), copy.summary().lastModifiedMillis());
    ObjectRecord stored = copy.withContentOf(source).withLastModified(timeMillis);
    objects.getSlot(key).setAdjustedObject(stored);
    reportChange(
        new RecordChange.Version(
            key, source, stored, /* keepsContent= */ false, /* inheritsBlobs= */ true));
    return MutationResult.OK;
  }

  private MutationResult putPart(Mutation.PutPart mutation) {
    if (!uploads.hasUpload(mutation.key(), mutation.uploadId())) {
      return MutationResult.of(MutationStatus.NO_SUCH_UPLOAD);
    }
    if (exceedsQuota(mutation.key(), () -> uploads.computeGrowthBytes(mutation))) {
      return MutationResult.of(MutationStatus.QUOTA_EXCEEDED);
    }
    uploads.putPart(mutation.key(), mutation.uploadId(), mutation.part());
    return MutationResult.OK;
  }

  private MutationResult completeUpload(Mutation.CompleteUpload mutation) {
    ObjectRecord.Multipart multipart = mutation.object().multipart();
    if (multipart == null || !uploads.hasUpload(mutation.key(), multipart.uploadId())) {
      return MutationResult.of(MutationStatus.NO_SUCH_UPLOAD);
    }
    List<BlobRef> expectedBlobs = mutation.object().content().blobs();
    Set<Integer> usedNumbers = new HashSet<>();
    List<BlobRef> usedBlobs = new ArrayList<>();
    for (ObjectRecord.Part used : multipart.parts()) {
      PartRecord part = uploads.findPart(mutation.key(), multipart.uploadId(), used.number());
      if (part == null || !usedNumbers.add(used.number())) {
        return MutationResult.of(MutationStatus.INVALID_PART);
      }
      // One blob too many shows the difference, and larger replacements take no more memory.
      if (usedBlobs.size() <= expectedBlobs.size()) {
        usedBlobs.addAll(part.blobs());
      }
    }
    // A part that was replaced since the gateway read it has its old blobs in the garbage queue.
    if (!usedBlobs.equals(mutation.object().content().blobs())) {
      return MutationResult.of(MutationStatus.INVALID_PART);
    }
    MutationResult result = putObject(mutation, mutation.object(), mutation.condition());
    if (result.status() == MutationStatus.OK) {
      uploads.removeUpload(mutation.key(), multipart.uploadId(), usedNumbers);
    }
    return result;
  }

  private MutationResult expireUpload(Mutation.ExpireUpload mutation, BucketSettings settings) {
    return mutation.settingsRevision() == settings.revision()
        ? abortUpload(mutation.key(), mutation.uploadId())
        : MutationResult.of(MutationStatus.PRECONDITION_FAILED);
  }

  private MutationResult abortUpload(ObjectKey key, String uploadId) {
    if (!uploads.hasUpload(key, uploadId)) {
      return MutationResult.of(MutationStatus.NO_SUCH_UPLOAD);
    }
    uploads.removeUpload(key, uploadId, Set.of());
    return MutationResult.OK;
  }

  private MutationResult closeBucket(Mutation.CloseBucket mutation) {
    long bucketId = mutation.key().getBucketId();
    BucketFence closed = new BucketFence(mutation.attempt(), true, null);
    BucketFence merged = getFence(bucketId).merge(closed);
    if (!merged.closed() || merged.attempt() != mutation.attempt()) {
      return MutationResult.of(MutationStatus.ATTEMPT_ABORTED);
    }
    // An object that this batch deletes still counts: that delete is concurrent with the close.
    KeyRange range = new KeyRange(mutation.key(), mutation.end());
    if (objects.hasObjectIn(range)
        || RowKeys.getObjectRows(range).hasRows(view)
        || versionRows.hasVersionIn(range)) {
      return MutationResult.of(MutationStatus.BUCKET_NOT_EMPTY);
    }
    return mergeFence(bucketId, closed);
  }

  private MutationResult mergeSettings(long bucketId, BucketSettings settings) {
    BucketFence fence = getFence(bucketId);
    return mergeFence(bucketId, new BucketFence(fence.attempt(), fence.closed(), settings));
  }

  private MutationResult mergeFence(long bucketId, BucketFence fence) {
    if (getFence(bucketId).getSettings().tenants() == null) {
      bucketsWithoutTenants.add(bucketId);
    }
    BucketFence merged = getFence(bucketId).merge(fence);
    if (merged.mayChangeRules(getFence(bucketId))) {
      events.recordRuleChange();
    }
    fences.put(bucketId, merged);
    changedFences.add(bucketId);
    return MutationResult.OK;
  }

  /** Tenants start with the next batch, because counting reads the rows from before a batch. */
  private @Nullable TenantSettings findTenantSettings(ObjectKey key) {
    TenantSettings settings = getFence(key.getBucketId()).getSettings().tenants();
    return settings == null || bucketsWithoutTenants.contains(key.getBucketId()) ? null : settings;
  }

  private BucketFence getFence(long bucketId) {
    return fences.computeIfAbsent(
        bucketId, id -> BucketFence.readFrom(view, BucketFence.getRow(id)));
  }
}
