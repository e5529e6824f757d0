package dev.tessera.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.gateway.client.ClientFactory;
import dev.tessera.gateway.client.ClientFactory.SharedQueues;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.operation.Backends;
import dev.tessera.gateway.pool.PoolMembership;
import dev.tessera.gateway.pool.PoolServer;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.rpc.OffloadingClient;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyScheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates the cluster clients of a gateway's event loops, which share caches and batch loops. */
final class GatewayBackends {
  /** A request costs its S3 loop over eight times the CPU time that it costs a shared loop. */
  private static final int S3_LOOPS_PER_SHARED_LOOP = 8;

  private final Node node;
  private final CoordinatorClient coordinator;
  private final ClientFactory factory;

  /** Each sends the large blobs of one S3 loop to the storage nodes. */
  private final EventLoopGroup uploadLoops;

  private final List<EventExecutor> s3Loops = new ArrayList<>();
  private final List<SharedQueues> sharedQueues = new ArrayList<>();

  GatewayBackends(
      Node node,
      CoordinatorClient coordinator,
      GroupDirectory directory,
      PoolMembership membership,
      BatchPolicy policy,
      EventLoopGroup s3Group,
      long cacheBytes) {
    this.node = node;
    this.coordinator = coordinator;
    factory =
        new ClientFactory(
            coordinator::getMap,
            directory,
            membership,
            policy,
            cacheBytes,
            Arena.global(),
            node.getMeters());
    s3Group.forEach(s3Loops::add);
    uploadLoops = EventLoops.createGroup("upload", s3Loops.size());
    int sharedLoopCount = Math.ceilDiv(s3Loops.size(), S3_LOOPS_PER_SHARED_LOOP);
    for (EventExecutor executor : EventLoops.createGroup("batch", sharedLoopCount)) {
      RpcLoop loop = node.wrapLoop(new NettyScheduler((EventLoop) executor), policy);
      sharedQueues.add(factory.createSharedQueues(convertLoop(loop)));
    }
  }

  /** Runs other gateways' tasks on the loops of their connections. */
  void startPoolServers() {
    Map<EventExecutor, PoolServer> servers = new HashMap<>();
    for (EventExecutor executor : node.getServerLoops()) {
      RpcLoop loop = node.wrapLoop(new NettyScheduler((EventLoop) executor));
      servers.put(
          executor,
          factory.createPoolServer(
              convertLoop(loop), sharedQueues.get(servers.size() % sharedQueues.size())));
    }
    ThreadLocal<PoolServer> currentServer =
        ThreadLocal.withInitial(() ->
            servers.get(
                servers.keySet().stream()
                    .filter(EventExecutor::inEventLoop)
                    .findAny()
                    .orElseThrow()));
    node.getServer()
        .register(
            PoolRpc.EXCHANGE, batch -> completedFuture(currentServer.get().exchangeTasks(batch)));
  }

  /**
   * Connections fill the S3 loops in their order, so a lightly loaded gateway uses one shared loop.
   */
  Backends createBackends(EventLoop eventLoop) {
    RpcLoop loop = wrapS3Loop(new NettyScheduler(eventLoop));
    SharedQueues shared = sharedQueues.get(s3Loops.indexOf(eventLoop) / S3_LOOPS_PER_SHARED_LOOP);
    ClientFactory.Clients clients = factory.createClients(convertLoop(loop), shared);
    return new Backends(
        clients.metadata(),
        clients.blobs(),
        coordinator.createBucketRegistry(loop.scheduler()),
        () -> coordinator.refreshState(loop.scheduler()),
        events -> coordinator.appendAuditEvents(loop.scheduler(), events),
        coordinator::findDeletedKey,
        name -> coordinator.findWebhook(name) != null);
  }

  private RpcLoop wrapS3Loop(NettyScheduler scheduler) {
    RpcLoop uploadLoop = node.wrapLoop(new NettyScheduler(uploadLoops.next()));
    return RpcLoop.of(
        scheduler,
        new OffloadingClient(
            scheduler,
            node.wrapLoop(scheduler).client(),
            BlobRpc.WRITE_LARGE_BLOBS,
            uploadLoop.scheduler(),
            uploadLoop.client()));
  }

  private ClientFactory.Loop convertLoop(RpcLoop loop) {
    return new ClientFactory.Loop(
        loop.scheduler(),
        loop.client(),
        loop.random(),
        () -> coordinator.refreshState(loop.scheduler()));
  }
}
