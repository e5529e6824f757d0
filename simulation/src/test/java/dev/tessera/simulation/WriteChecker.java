package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.NodeRef;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies committed mutations to the reference model, and matches them with clients' requests. */
final class WriteChecker implements SimulatedGroup.Observer {
  /** Uploads that were initiated at this time are old enough for the leader to abort. */
  static final long EXPIRED_UPLOAD_MILLIS = -Duration.ofDays(8).toMillis();

  /** A client may retry elsewhere once the group's clock has advanced by this much. */
  static final int CLIENT_TIMEOUT_MILLIS = 10_000;

  private static final Codec<Mutation> MUTATION_CODEC = Codec.of(Mutation.class);

  private record Commit(long time, MutationStatus status, List<VersionHistory.Version> versions) {}

  /** The requests with one content, and their commits. Only deletions and aborts can be equal. */
  private static final class Requests {
    final List<Commit> commits = new ArrayList<>();
    final OrderChecker.Senders senders = new OrderChecker.Senders();
    boolean failed;
    long[] lastSentClocks;
  }

  private final Simulator simulator;
  private final Cluster cluster;
  private final ReadChecker reads;
  private final ReferenceModel model = new ReferenceModel();
  private final Map<ByteBuffer, Requests> requestsByContent = new HashMap<>();
  private final Map<ObjectKey, Integer> minGenerations = new HashMap<>();

  private final OrderChecker order;
  private final EventChecker events;
  private final Set<BlobRef> committedBlobs = new LinkedHashSet<>();
  private final Set<BlobRef> deletedBlobs = new HashSet<>();
  private final Map<String, Set<BlobRef>> deletedBlobsByAddress = new HashMap<>();

  /** The garbage from before a group kept backlogs, of whose deletion one replica may learn. */
  private final Set<BlobRef> earlyGarbage = new HashSet<>();

  WriteChecker(Cluster cluster, ReadChecker reads) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.reads = reads;
    this.order = new OrderChecker(simulator);
    this.events = new EventChecker(cluster);
  }

  EventChecker getEvents() {
    return events;
  }

  ReferenceModel getModel() {
    return model;
  }

  void recordRequest(Mutation mutation) {
    Requests requests = getRequests(mutation);
    if (requests.senders.sentCount++ == 0) {
      requests.senders.firstSentTime = simulator.nextSequence();
      requests.senders.firstSentMillis = simulator.getMillis();
    }
    order.recordActivity(mutation);
    requests.lastSentClocks =
        cluster.getGroups().stream().mapToLong(group -> group.getState().clockMillis()).toArray();
  }

  void recordRetry(Mutation mutation) {
    order.recordActivity(mutation);
  }

  void recordDisconnect(Mutation mutation, long time, boolean isHidden) {
    OrderChecker.Senders senders = getRequests(mutation).senders;
    senders.disconnectTime = Math.min(senders.disconnectTime, time);
    senders.hidesDisconnect = isHidden;
    // A delayed request is recorded at its delivery, but was sent before the disconnect.
    senders.firstSentTime = Math.min(senders.firstSentTime, time);
  }

  void recordFailure(Mutation mutation) {
    getRequests(mutation).failed = true;
    simulator.countPathIf(
        getRequests(mutation).senders.sentCount == 1 && !getRequests(mutation).commits.isEmpty(),
        RarePath.FAILED_WRITE_COMMITTED);
  }

  void checkAcknowledgement(long startTime, Mutation mutation, MutationStatus status) {
    if (status == MutationStatus.OVERTAKEN) {
      order.checkOvertaken(startTime, mutation);
      return;
    }
    simulator.countPath(RarePath.WRITE_ACKNOWLEDGED);
    getRequests(mutation).commits.stream()
        .filter(commit -> commit.time() > startTime && commit.status() == status)
        .findFirst()
        .ifPresentOrElse(
            commit ->
                commit
                    .versions()
                    .forEach(version -> version.markAcknowledged(simulator.nextSequence())),
            () ->
                simulator.reportViolation(
                    Invariant.P1_DURABILITY,
                    "No commit has status=" + status + " for " + mutation));
  }

  void checkBlobDeletion(List<BlobRef> blobs) {

    deletedBlobs.addAll(blobs);
    checkReferencedBlobs();
  }

  void recordBlobDeletion(String address, List<BlobRef> blobs) {
    deletedBlobsByAddress.computeIfAbsent(address, _ -> new HashSet<>()).addAll(blobs);
    checkBlobDeletion(blobs);
  }

  private boolean isDeletedOnEachReplica(BlobRef blob) {
    List<NodeRef> replicas = cluster.getPlacement(cluster.getGroup(1)).initialVoters();
    return deletedBlobs.contains(blob)
        && (earlyGarbage.contains(blob)
            || cluster.getStorageNodes().stream()
                .map(StorageNode::getSelf)
                .filter(replicas::contains)
                .allMatch(node ->
                    deletedBlobsByAddress.getOrDefault(node.address(), Set.of()).contains(blob)));
  }

  /** Returns a description of a blob that has no reference and is not deleted, or null. */
  String findLeakedBlob() {
    Set<BlobRef> referenced = model.getReferencedBlobs();
    return committedBlobs.stream()
        .filter(blob -> !referenced.contains(blob) && !isDeletedOnEachReplica(blob))
        .map(blob -> blob + " has no reference and is not deleted")
        .findFirst()
        .orElse(null);
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    events.startCommand(group);
    if (command instanceof GroupCommand.RaiseGeneration raise) {
      KeySpace.KEYS.stream()
          .filter(key -> before.record().ownsRange(KeyRange.ofKey(key)))
          .forEach(key -> minGenerations.merge(key, raise.minGeneration(), Math::max));
    } else if (command instanceof GroupCommand.Batch batch && result.accepted()) {
      int firstIndex = 0;
      for (int index = 0; index < batch.requests().size(); index++) {
        WriteRequest request = batch.requests().get(index);
        checkRequest(group, batch, firstIndex, request, result.writeResults().get(index));
        firstIndex += request.mutations().size();
      }
      if (before.references() == null) {
        Set<BlobRef> referenced = model.getReferencedBlobs();
        committedBlobs.stream()
            .filter(blob -> !referenced.contains(blob))
            .forEach(earlyGarbage::add);
      }
    }
  }

  private void checkRequest(
      SimulatedGroup group,
      GroupCommand.Batch batch,
      int firstIndex,
      WriteRequest request,
      WriteResult result) {
    boolean diskFull = batch.diskFull();
    if (!(result instanceof WriteResult.Applied applied)) {
      simulator.countPath(RarePath.EXPIRED_REQUEST);
    } else if (applied.version() == 0) {
      simulator.countPath(RarePath.DUPLICATE_REQUEST);
    } else {
      simulator.countPath(RarePath.WRITE_SUPERSEDED_IN_BATCH, applied.supersededIndexes().size());
      for (int index = 0; index < request.mutations().size(); index++) {
        Mutation mutation = request.mutations().get(index);
        MutationStatus status = applied.results().get(index).status();
        simulator.countPathIf(status == MutationStatus.WRONG_RANGE, RarePath.WRITE_TO_MOVED_RANGE);
        simulator.countPathIf(status == MutationStatus.STALE_STAMP, RarePath.STALE_STAMP);
        simulator.countPathIf(status == MutationStatus.BATCH_FULL, RarePath.BATCH_FULL);
        if (status != MutationStatus.STALE_STAMP
            && status != MutationStatus.OVERTAKEN
            && status != MutationStatus.WRONG_RANGE
            && status != MutationStatus.BATCH_FULL) {
          order.recordActivity(mutation);
        }
        if (status == MutationStatus.OK) {
          events.recordSettings(mutation);
        }
        if (status == MutationStatus.OK
            && Arrays.binarySearch(batch.overwrittenIndexes(), firstIndex + index) >= 0) {
          if (!isRetry(request, index)) {
            checkOverwritten(mutation);
          }
        } else if (isRetry(request, index) && request.findOrigin(index).invocation().mayReuseId()) {
          checkReusedId(group, diskFull, mutation, applied.results().get(index));
        } else if (isRetry(request, index)) {
          checkRetry(group, mutation, status, applied.supersededIndexes().contains(index));
        } else if (status != MutationStatus.WRONG_RANGE
            && status != MutationStatus.BATCH_FULL
            && status != MutationStatus.STALE_STAMP
            && status != MutationStatus.OVERTAKEN
            && status != MutationStatus.BUCKET_CLOSED
            // The settings have changed since the leader read the upload.
            && !(mutation instanceof Mutation.ExpireUpload
                && status == MutationStatus.PRECONDITION_FAILED)
            && !(mutation instanceof Mutation.CloseBucket
                || mutation instanceof Mutation.ReopenBucket
                || mutation instanceof Mutation.CountTenant
                || mutation instanceof Mutation.PurgeTenant
                || mutation instanceof Mutation.ChangeSettings
                || mutation instanceof Mutation.CopySettings)) {
          getRequests(mutation).senders.isDelayed = isDelayed(batch, request.findOrigin(index));
          checkOrigin(group, mutation);
          List<VersionModel.Version> before = model.getVersions(mutation.key());
          checkResult(group, diskFull, mutation, applied.results().get(index));
          recordCommit(mutation, status);
          order.recordResult(mutation, applied.results().get(index), getRequests(mutation).senders);
          events.recordWrite(
              mutation, applied.results().get(index), before, model.getVersions(mutation.key()));
        }
      }
    }
  }

  private static boolean isDelayed(GroupCommand.Batch batch, WriteRequest.Origin origin) {
    return origin != null
        && origin.arrival() != null
        && origin.arrival().heldNanos() == 0
        && batch.leaderNanos() - origin.arrival().nanos() > WriteRequest.Arrival.DELAYED_AGE_NANOS;
  }

  /** The mutation has succeeded without an effect. */
  private void checkOverwritten(Mutation mutation) {
    Requests requests = getRequests(mutation);
    long time = order.checkOverwritten(mutation, requests.senders);
    requests.commits.add(new Commit(time, MutationStatus.OK, List.of()));
    events.recordOverwrittenWrite(mutation, requests.senders.firstSentTime, time);
    if (mutation instanceof Mutation.PutObject put) {
      committedBlobs.addAll(put.object().content().blobs());
    }
  }

  static boolean isRetry(WriteRequest request, int mutationIndex) {
    WriteRequest.Origin origin = request.findOrigin(mutationIndex);
    return origin != null
        && origin.invocation() != null
        && (origin.invocation().attemptNumber() > 1 || origin.invocation().hasUniqueId());
  }

  /** The first attempt has got {@code OK}, so a retry at the key's owner only repeats that. */
  private void checkRetry(
      SimulatedGroup group, Mutation mutation, MutationStatus status, boolean isSuperseded) {
    if (group.getRecord().ownsRange(KeyRange.ofKey(mutation.key()))
        && (status != MutationStatus.OK || !isSuperseded)) {
      simulator.reportViolation(
          Invariant.EXACTLY_ONCE,
          "The retry of " + mutation + " was evaluated, with status=" + status);
    }
  }

  /** The deletion may be a retry or a new call, so it can succeed only without an object. */
  private void checkReusedId(
      SimulatedGroup group, boolean diskFull, Mutation mutation, MutationResult result) {
    if (result.status() != MutationStatus.OK) {
      return;
    }
    if (model.getObject(mutation.key()) != null) {
      simulator.reportViolation(
          Invariant.EXACTLY_ONCE, "The retry of " + mutation + " succeeded after a later write");
    }
    if (result.version() != null && !result.version().id().isNull()) {
      simulator.reportViolation(
          Invariant.EXACTLY_ONCE,
          "The retry of " + mutation + " added version=" + result.version());
    }
    // With suspended versioning, it replaces its own delete marker.
    checkResult(group, diskFull, mutation, result);
    recordValues(mutation);
  }

  private void checkOrigin(SimulatedGroup group, Mutation mutation) {
    if (mutation instanceof Mutation.ExpireUpload expire && expire.uploadId().endsWith("expired")) {
      simulator.countPath(RarePath.UPLOAD_EXPIRED);
      return;
    }
    Requests requests = getRequests(mutation);
    if (requests.commits.size() >= requests.senders.sentCount) {
      simulator.reportViolation(
          Invariant.EXACTLY_ONCE,
          mutation + " committed more often than sentCount=" + requests.senders.sentCount);
      return;
    }
    order.checkCommit(mutation, requests.senders);
    long ageMillis = group.getState().clockMillis() - requests.lastSentClocks[group.getId() - 1];
    if (ageMillis > CLIENT_TIMEOUT_MILLIS) {
      simulator.reportViolation(
          Invariant.NO_LATE_WRITE, mutation + " committed at ageMillis=" + ageMillis);
    }
  }

  private void checkResult(
      SimulatedGroup group, boolean diskFull, Mutation mutation, MutationResult result) {
    MutationStatus status = result.status();
    List<BlobRef> blobs =
        switch (mutation) {
          case Mutation.PutObject put -> put.object().content().blobs();
          case Mutation.PutPart put -> put.part().blobs();
          default -> List.of();
        };
    committedBlobs.addAll(blobs);
    // A group may apply the limit of one of its ranges to the others.
    int minGeneration =
        Math.max(minGenerations.getOrDefault(mutation.key(), 0), group.getState().minGeneration());
    MutationStatus expected;
    if (!group.getRecord().ownsRange(KeyRange.ofKey(mutation.key()))) {
      expected = MutationStatus.WRONG_RANGE;
    } else if (blobs.stream().anyMatch(blob -> blob.generation() < minGeneration)) {
      expected = MutationStatus.GENERATION_FENCED;
    } else if (diskFull
        && (!blobs.isEmpty()
            || mutation instanceof Mutation.PutObject
            || mutation instanceof Mutation.SetTags
            || mutation instanceof Mutation.CreateUpload)) {
      simulator.countPath(RarePath.STORAGE_FULL);
      expected = MutationStatus.STORAGE_FULL;
    } else if (diskFull
        && result.version() == null
        && mutation instanceof Mutation.DeleteObject delete
        && model.getObject(delete.key()) == null) {
      // A delete marker would hide no object, so none is added.
      expected = model.checkDeletion(delete);
    } else if (status == MutationStatus.CONTENT_REQUIRED
        && mutation instanceof Mutation.PutObject put
        && put.condition().keepsContent()) {
      // The model does not know the settings. The gateway would now copy the bytes.
      expected = status;
    } else if (status == MutationStatus.QUOTA_EXCEEDED
        && TenantChecker.isFull(model, mutation.key())) {
      // The TenantChecker finds the writes that should have got this status too.
      expected = status;
    } else {
      expected = model.apply(mutation, result.version());
    }
    if (status != expected) {
      simulator.reportViolation(
          Invariant.CORRECT_RESULT, mutation + " got status=" + status + ", expected=" + expected);
    }
    if (mutation instanceof Mutation.CompleteUpload && status == MutationStatus.OK) {
      simulator.countPath(RarePath.UPLOAD_COMPLETED);
    }
    simulator.countPathIf(
        status == MutationStatus.PRECONDITION_FAILED, RarePath.PRECONDITION_FAILED);
    simulator.countPathIf(status == MutationStatus.INVALID_PART, RarePath.INVALID_PART);
    simulator.countPathIf(status == MutationStatus.GENERATION_FENCED, RarePath.GENERATION_FENCED);
    if (!deletedBlobs.isEmpty()) {
      checkReferencedBlobs();
    }
  }

  private void recordCommit(Mutation mutation, MutationStatus status) {
    List<VersionHistory.Version> versions = recordValues(mutation);
    Requests requests = getRequests(mutation);
    simulator.countPathIf(
        requests.failed && requests.senders.sentCount == 1, RarePath.FAILED_WRITE_COMMITTED);
    requests.commits.add(new Commit(simulator.nextSequence(), status, versions));
  }

  private List<VersionHistory.Version> recordValues(Mutation mutation) {
    ObjectKey key = mutation.key();
    List<VersionHistory.Version> versions = new ArrayList<>();
    versions.add(
        reads.getObjectHistory(key).recordValue(ReadChecker.describeObject(model.getObject(key))));
    versions.add(
        reads
            .getVersionListHistory(key)
            .recordValue(ReadChecker.describeVersions(model.getVersions(key))));
    String uploadId = ReferenceModel.findUploadId(mutation);
    if (uploadId != null) {
      ReferenceModel.OpenUpload upload = model.getUpload(uploadId);
      versions.add(
          reads
              .getUploadHistory(key, uploadId)
              .recordValue(
                  upload == null
                      ? VersionHistory.ABSENT
                      : ReadChecker.describeParts(upload.parts().values())));
    }
    return versions;
  }

  private void checkReferencedBlobs() {
    for (BlobRef blob : model.getReferencedBlobs()) {
      if (deletedBlobs.contains(blob)) {
        simulator.reportViolation(Invariant.REFERENCED_BLOB_RETAINED, blob + " is deleted");
      }
    }
  }

  private Requests getRequests(Mutation mutation) {
    return requestsByContent.computeIfAbsent(
        ByteBuffer.wrap(MUTATION_CODEC.encode(mutation)), _ -> new Requests());
  }
}
