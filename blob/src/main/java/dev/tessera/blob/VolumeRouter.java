package dev.tessera.blob;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairRpc;
import dev.tessera.blob.repair.RepairRpc.BatchPage;
import dev.tessera.blob.repair.RepairRpc.ListBatches;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.DeleteBlobs;
import dev.tessera.protocol.blob.BlobRpc.ListLostBlobs;
import dev.tessera.protocol.blob.BlobRpc.LostBlobPage;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Passes the calls of peers and metadata groups to the disks of their volumes. Never blocks. */
record VolumeRouter(DiskSet disks, DiskSupervisor supervisor, Peers peers) {
  void start(RpcServer server) {
    server.register(BlobRpc.DELETE_BLOBS, this::deleteBlobs);
    server.register(BlobRpc.LIST_LOST_BLOBS, this::listLostBlobs);
    server.register(
        RepairRpc.LIST_BATCHES,
        request -> {
          peers.checkReceiver(request.nodeId());
          int volumeId = request.start().volumeId();
          return disks.findAssignment(volumeId) != null
              ? listBatches(request)
              : supervisor
                  .placeVolume(volumeId, request.membershipVersion())
                  .thenCompose(_ -> listBatches(request));
        });
    server.register(
        RepairRpc.OFFER_BLOBS,
        offer ->
            getService(offer.volumeId(), offer.membershipVersion()).getRepair().acceptOffer(offer));
    server.register(
        RepairRpc.REQUEST_SYNC,
        request -> {
          peers.checkReceiver(request.nodeId());
          // A closed store compares everything when it opens, and a hung one must not miss this.
          disks.listDisks().stream()
              .map(Disk::getService)
              .filter(Objects::nonNull)
              .forEach(service -> service.getRepair().requestSync(request));
          return completedFuture(Empty.INSTANCE);
        });
  }

  private CompletableFuture<BatchPage> listBatches(ListBatches request) {
    int volumeId = request.start().volumeId();
    Assignment assignment = disks.findAssignment(volumeId);
    if (assignment != null
        && assignment.isLost()
        && peers.getMap().volumes().stream()
            .anyMatch(volume ->
                volume.id() == volumeId
                    && volume.membershipVersion() == request.membershipVersion()
                    && assignment.isReadmitted(volume, peers.self()))) {
      return completedFuture(new BatchPage(List.of(), List.of(), 0));
    }
    return getService(volumeId, request.membershipVersion()).getRepair().listBatches(request);
  }

  /** A store must not answer for its predecessor, whose blobs it may lack. */
  private DiskService getService(int volumeId, int membershipVersion) {
    Assignment assignment = disks.findAssignment(volumeId);
    DiskSet.Route route = disks.findRoute(assignment);
    DiskService service = route == null ? null : route.findService();
    if (service == null || membershipVersion < requireNonNull(assignment).membershipVersion()) {
      throw createFailure(volumeId);
    }
    return service;
  }

  private static RpcException createFailure(int volumeId) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The store of volumeId=" + volumeId + " is offline or has been replaced");
  }

  /**
   * Fails if a volume's disk is offline, so that the group delivers the deletions again. A volume
   * without a store has nothing to delete: its next store copies only what its peers still have.
   */
  private CompletableFuture<Empty> deleteBlobs(DeleteBlobs request) {
    Map<Integer, List<BlobRef>> blobsByVolumeId =
        request.blobs().stream().collect(Collectors.groupingBy(BlobRef::volumeId));
    Map<DiskService, List<BlobRef>> blobsByService = new HashMap<>();
    List<CompletableFuture<Empty>> results = new ArrayList<>();
    blobsByVolumeId.forEach((volumeId, blobs) -> {
      Assignment assignment = disks.findAssignment(volumeId);
      DiskService owner = disks.findService(volumeId);
      List<DiskService> services = disks.listFormerServices(volumeId, owner);
      if (owner != null) {
        services.add(owner);
      } else if (assignment != null && !assignment.isLost()) {
        results.add(failedFuture(createFailure(volumeId)));
      }
      services.forEach(
          service -> blobsByService.computeIfAbsent(service, _ -> new ArrayList<>()).addAll(blobs));
    });
    blobsByService.forEach((service, blobs) ->
        results.add(
            service.deleteBlobs(
                new DeleteBlobs(
                    blobs, request.groupId(), request.epoch(), request.acceptanceNumber()))));
    return Futures.collectAll(results).thenApply(_ -> Empty.INSTANCE);
  }

  /** Each disk's page is complete up to its last batch, so the result ends with the earliest. */
  private CompletableFuture<LostBlobPage> listLostBlobs(ListLostBlobs request) {
    Comparator<BlobRef> batchOrder = Comparator.comparing(BatchKey::of);
    return Futures.collectAll(
            disks.listServices().stream()
                .map(service -> service.getRepair().listLostBlobs(request))
                .toList())
        .thenApply(pages -> {
          BlobRef last =
              pages.stream()
                  .map(LostBlobPage::last)
                  .filter(Objects::nonNull)
                  .min(batchOrder)
                  .orElse(null);
          return new LostBlobPage(
              pages.stream()
                  .flatMap(page -> page.blobs().stream())
                  .filter(blob -> batchOrder.compare(blob, requireNonNull(last)) <= 0)
                  .distinct()
                  .toList(),
              last);
        });
  }
}
