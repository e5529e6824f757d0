package dev.tessera.simulation;

import dev.tessera.gateway.metadata.BucketSettingsClient;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Enables and suspends versioning in the permanent bucket, and checks that each write obeys the
 * newest settings that a client has seen, or later ones.
 */
final class VersioningChanges implements SimulatedGroup.Observer {
  private final Simulator simulator;
  private final Cluster cluster;

  /** The state of each committed revision. */
  private final List<Versioning> revisions = new ArrayList<>(List.of(Versioning.NEVER_ENABLED));

  private final Map<List<Object>, Integer> groupIdsByNonce = new HashMap<>();
  private int acknowledgedRevision;
  private boolean stopped;

  VersioningChanges(Cluster cluster) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
  }

  void start() {
    if (simulator.drawBoolean(0.4)) {
      simulator.scheduleWithin(0, 1_500, this::sendRequest);
    }
  }

  void stop() {
    stopped = true;
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    if (command instanceof GroupCommand.Batch batch && result.accepted()) {
      for (int index = 0; index < batch.requests().size(); index++) {
        if (result.writeResults().get(index) instanceof WriteResult.Applied applied
            && applied.version() != 0) {
          List<Mutation> mutations = batch.requests().get(index).mutations();
          for (int position = 0; position < mutations.size(); position++) {
            if (applied.results().get(position).status() == MutationStatus.OK
                && !WriteChecker.isRetry(batch.requests().get(index), position)) {
              checkCommit(
                  group.getId(),
                  mutations.get(position),
                  batch.diskFull(),
                  applied.results().get(position).version());
            }
          }
        }
      }
    }
  }

  private void checkCommit(int groupId, Mutation mutation, boolean diskFull, VersionInfo version) {
    if (mutation instanceof Mutation.ChangeSettings change) {
      if (change.settings().revision() != revisions.size()) {
        simulator.reportViolation(
            Invariant.BUCKET_SETTINGS, "Two changes have revision=" + change.settings().revision());
      }
      revisions.add(change.settings().versioning());
    } else if (mutation.key().getBucketId() == KeySpace.PERMANENT_BUCKET_ID
        && (mutation instanceof Mutation.PutObject
            || mutation instanceof Mutation.CompleteUpload
            || (mutation instanceof Mutation.DeleteObject delete
                && delete.condition().ifMatch() == null
                // The WriteChecker decides whether this deletion needed a marker.
                && !(diskFull && version == null)))) {
      Versioning applied =
          version == null
              ? Versioning.NEVER_ENABLED
              : version.id().isNull() ? Versioning.SUSPENDED : Versioning.ENABLED;
      if (applied == Versioning.ENABLED && isNonceReused(mutation.key(), version.id(), groupId)) {
        simulator.reportViolation(
            Invariant.DISTINCT_VERSION_IDS,
            mutation + " got another group's nonce in versionId=" + version.id());
      }
      simulator.countPathIf(applied == Versioning.ENABLED, RarePath.VERSION_ADDED);
      simulator.countPathIf(applied == Versioning.SUSPENDED, RarePath.NULL_VERSION_ADDED);
      List<Versioning> permitted = revisions.subList(acknowledgedRevision, revisions.size());
      if (!permitted.contains(applied)) {
        simulator.reportViolation(
            Invariant.BUCKET_SETTINGS,
            mutation + " had versioning=" + applied + ", expected one of " + permitted);
      }
    }
  }

  /** A deletion frees the sequence of an ID, so only its nonce keeps it from being issued again. */
  private boolean isNonceReused(ObjectKey key, VersionId id, int groupId) {
    return groupIdsByNonce.computeIfAbsent(List.of(key, id.nonce()), _ -> groupId) != groupId;
  }

  private void sendRequest() {
    if (stopped) {
      return;
    }
    boolean isRead = simulator.drawBoolean(0.3);
    Versioning versioning = simulator.drawBoolean(0.7) ? Versioning.ENABLED : Versioning.SUSPENDED;
    CompletableFuture<BucketSettings> response =
        simulator
            .drawElement(cluster.getGateways())
            .sendRequest(client -> {
              BucketSettingsClient settings = new BucketSettingsClient(client);
              WriteSource source =
                  new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null);
              return isRead
                  ? settings.getSettings(KeySpace.PERMANENT_BUCKET_ID)
                  : settings.changeSettings(
                      KeySpace.PERMANENT_BUCKET_ID,
                      current -> current.withVersioning(versioning),
                      mutation -> client.writeMutation(mutation, source));
            });
    Futures.onComplete(
        response,
        settings ->
            acknowledgedRevision = Math.max(acknowledgedRevision, (int) settings.revision()),
        failure -> {
          if (!(failure instanceof RpcException)) {
            simulator.reportException(failure);
          }
        });
    simulator.scheduleWithin(10, 1_200, this::sendRequest);
  }
}
