package dev.tessera.node;

import dev.tessera.cache.BlobCache;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.gateway.blob.ReplicatedBlobClient;
import dev.tessera.gateway.forward.DirectAccess;
import dev.tessera.gateway.forward.Forwarder;
import dev.tessera.gateway.forward.ForwardingClients;
import dev.tessera.gateway.forward.OwnerService;
import dev.tessera.gateway.forward.Ownership;
import dev.tessera.gateway.metadata.GroupDirectory;
import dev.tessera.gateway.metadata.MetadataCache;
import dev.tessera.gateway.metadata.ValidatingMetadataClient;
import dev.tessera.gateway.operation.Backends;
import dev.tessera.rpc.netty.NettyScheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Creates a gateway's cluster clients. Each event loop has its own, and all share the caches. The
 * RPC server's loops forward operations to other gateways, and run the ones that they receive.
 */
final class GatewayBackends {
  private final Node node;
  private final CoordinatorClient coordinator;
  private final GroupDirectory directory;
  private final MetadataCache metadataCache;
  private final BlobCache blobCache;
  private final List<EventExecutor> s3Loops = new ArrayList<>();
  private final List<Forwarder> forwarders = new ArrayList<>();

  GatewayBackends(
      Node node,
      CoordinatorClient coordinator,
      GroupDirectory directory,
      EventLoopGroup s3Group,
      long cacheBytes) {
    this.node = node;
    this.coordinator = coordinator;
    this.directory = directory;
    metadataCache = new MetadataCache(cacheBytes / 3, Arena.global(), node.getMeters());
    blobCache = new BlobCache(cacheBytes / 3 * 2);
    s3Group.forEach(s3Loops::add);
    List<RpcLoop> rpcLoops = node.shareAllServerLoops();
    List<OwnerService> services = rpcLoops.stream().map(this::startOwnerService).toList();
    OwnerService.registerMethods(
        node.getServer(),
        () -> {
          int index = 0;
          while (!rpcLoops.get(index).scheduler().getEventLoop().inEventLoop()) {
            index++;
          }
          return services.get(index);
        });
  }

  Backends createBackends(EventLoop s3Loop) {
    RpcLoop loop = node.wrapLoop(new NettyScheduler(s3Loop));
    // A moderate load is on the first S3 loops, which therefore share one forwarder.
    Forwarder forwarder =
        forwarders.get(s3Loops.indexOf(s3Loop) * forwarders.size() / s3Loops.size());
    ForwardingClients forwarding =
        new ForwardingClients(loop.scheduler(), followOwnership(), forwarder);
    return new Backends(
        new ValidatingMetadataClient(
            loop.scheduler(),
            forwarding.decorateRpc(loop.client()),
            directory,
            metadataCache,
            loop.random(),
            node.getMeters(),
            forwarding::decorateReads),
        forwarding.decorateBlobs(createBlobClient(loop)),
        coordinator.createBucketRegistry(loop.scheduler()),
        () -> coordinator.refreshState(loop.scheduler()),
        events -> coordinator.appendAuditEvents(loop.scheduler(), events));
  }

  private OwnerService startOwnerService(RpcLoop plain) {
    RpcLoop loop =
        DirectAccess.ENABLED
            ? new RpcLoop(
                plain.scheduler(),
                DirectAccess.decorateClient(plain.client(), blobCache),
                plain.random())
            : plain;
    Supplier<Ownership> ownerships = followOwnership();
    ReplicatedBlobClient blobs = createBlobClient(loop);
    blobs.preferNodes(() -> ownerships.get().getOwnedNodes());
    OwnerService service =
        new OwnerService(
            new ValidatingMetadataClient(
                loop.scheduler(),
                loop.client(),
                directory,
                metadataCache,
                loop.random(),
                node.getMeters()),
            blobs,
            loop.client());
    forwarders.add(
        new Forwarder(
            loop.scheduler(), ownerships, directory::findGroupId, service, node.getMeters()));
    return service;
  }

  private Supplier<Ownership> followOwnership() {
    return Ownership.followMap(
        coordinator::getMap,
        node.getDescription().zone(),
        node.getDescription().advertisedAddress());
  }

  private ReplicatedBlobClient createBlobClient(RpcLoop loop) {
    return new ReplicatedBlobClient(
        loop.scheduler(),
        loop.client(),
        loop.random(),
        coordinator::getMap,
        () -> coordinator.refreshState(loop.scheduler()),
        blobCache,
        node.getMeters());
  }
}
