package dev.tessera.simulation;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.ReferenceQueries;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.ReferenceRpc;
import java.util.ArrayList;
import java.util.List;

/** Checks the groups' epochs, ranges and stored rows. */
final class GroupChecker implements SimulatedGroup.Observer {
  private final Simulator simulator;
  private final Cluster cluster;
  private final ReferenceModel model;

  GroupChecker(Cluster cluster, ReferenceModel model) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.model = model;
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    if (!result.accepted()) {
      return;
    }
    switch (command) {
      case GroupCommand.Batch batch -> checkBatchEpoch(batch, before.record());
      case GroupCommand.Open open -> checkOpenedEpoch(group, open, before);
      case GroupCommand.AbortMove _ -> simulator.countPath(RarePath.MOVE_ABORTED);
      case GroupCommand.ImportChunk chunk -> {
        simulator.countPathIf(
            cluster.getGroup(chunk.id().sourceGroupId()).getRecord().sealed(),
            RarePath.TAIL_COPIED);
        simulator.countPathIf(
            !chunk.chunk().removedRows().isEmpty(), RarePath.VERSION_REMOVAL_COPIED);
        simulator.countPathIf(chunk.chunkIndex() > 1, RarePath.MULTIPLE_PAGES_COPIED);
      }
      default -> {}
    }
  }

  private void checkBatchEpoch(GroupCommand.Batch batch, EpochRecord record) {
    int epoch = Versions.getEpoch(batch.version());
    if (record.sealed() || epoch != record.epoch()) {
      simulator.reportViolation(
          Invariant.P5_FENCING, "A batch of epoch=" + epoch + " committed under " + record);
    }
  }

  private void checkOpenedEpoch(SimulatedGroup group, GroupCommand.Open open, GroupState before) {
    EpochRecord record = group.getRecord();
    simulator.countPath(RarePath.EPOCH_OPENED);
    simulator.countPathIf(
        record.witness().equals(before.record().witness()), RarePath.WITNESS_KEPT_ACROSS_EPOCHS);
    simulator.countPathIf(
        record.witness().node().equals(record.leader()), RarePath.WITNESS_HOSTED_BY_LEADER);
    simulator.countPathIf(
        before.moves().incoming() != null && group.getState().moves().incoming() == null,
        RarePath.RANGE_ADOPTED);
    simulator.countPathIf(
        open.rangeChange() instanceof RangeChange.Keep
            && record.ranges().size() < before.record().ranges().size(),
        RarePath.RANGES_MERGED);
    for (SimulatedGroup other : cluster.getGroups()) {
      for (OwnedRange owned : record.ranges()) {
        if (!other.equals(group) && other.getRecord().overlaps(owned.range())) {
          simulator.reportViolation(
              Invariant.SINGLE_OWNER,
              owned + " of groupId=" + group.getId() + " is also in groupId=" + other.getId());
        }
      }
    }
    if (open.rangeChange() instanceof RangeChange.Adopt) {
      checkStore(record, group.getStore());
    }
  }

  /**
   * Checks that {@code store} holds exactly the model's objects and uploads in the owned ranges.
   */
  void checkStore(EpochRecord record, InMemoryKeyValueStore store) {
    for (ObjectKey key : KeySpace.KEYS) {
      KeyRange range = KeyRange.ofKey(key);
      if (!record.ownsRange(range)) {
        continue;
      }
      List<BlobRef> expectedBlobs = new ArrayList<>();
      List<String> expectedUploadIds = new ArrayList<>();
      for (VersionModel.Version version : model.getVersions(key)) {
        if (version.object() != null) {
          expectedBlobs.addAll(version.object().content().blobs());
        }
      }
      for (ReferenceModel.OpenUpload upload : model.getUploads()) {
        if (upload.key().equals(key)) {
          expectedUploadIds.add(upload.record().uploadId());
          upload.parts().values().forEach(part -> expectedBlobs.addAll(part.blobs()));
        }
      }
      MetadataRpc.ScanPage page =
          RangeRows.scanPage(store, new MetadataRpc.ScanRequest(0, range, true, 0), 0);
      List<String> uploadIds =
          QueryEvaluator.listUploads(store, range, "", Integer.MAX_VALUE).stream()
              .map(upload -> upload.record().uploadId())
              .toList();
      // Every object and part has blobs of its own, so the blobs identify the versions.
      if (!page.blobs().equals(expectedBlobs) || !uploadIds.equals(expectedUploadIds)) {
        simulator.reportViolation(
            Invariant.P1_DURABILITY,
            "key=%s has blobs=%s uploadIds=%s, expected %s and %s"
                .formatted(key, page.blobs(), uploadIds, expectedBlobs, expectedUploadIds));
      }
      checkBackReferences(expectedBlobs, store);
    }
  }

  private void checkBackReferences(List<BlobRef> referencedBlobs, InMemoryKeyValueStore store) {
    ReferenceRpc.ReferencePage page =
        new ReferenceQueries(store, GroupState.readFrom(store))
            .findReferences(referencedBlobs)
            .page();
    if (page.isComplete() && page.references().size() != referencedBlobs.size()) {
      simulator.reportViolation(
          Invariant.REFERENCED_BLOB_RETAINED,
          "Of blobs=%s, only %s have back references"
              .formatted(referencedBlobs, page.references()));
    }
  }
}
