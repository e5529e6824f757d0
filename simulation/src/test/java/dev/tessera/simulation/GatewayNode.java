package dev.tessera.simulation;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.client.ValidatingMetadataClient;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A gateway without HTTP: two event loops, their shared cache, and the clients' connections. */
final class GatewayNode extends Node {
  /** Small enough that the ring buffers wrap around. */
  private static final long CACHE_BYTES = 64 << 10;

  private static final int LOOP_COUNT = 2;

  private record EventLoop(Scheduler scheduler, MetadataClient client) {}

  /** A busy gateway leaves the confirmation of epochs to the witness. */
  private boolean busy;

  private final List<EventLoop> loops = new ArrayList<>();
  private final List<CompletableFuture<?>> pendingResponses = new ArrayList<>();
  private GroupDirectory directory;
  private int connectionGeneration;
  private boolean listening;

  GatewayNode(Cluster cluster, String address, boolean busy) {
    super(cluster, address);
    this.busy = busy;
  }

  @Override
  void startServices() {
    Scheduler control = getProcess().createThread();
    directory =
        new GroupDirectory(control, createClient(control), this::getMap, this::closeConnections);
    directory.start();
    MetadataCache cache = new MetadataCache(CACHE_BYTES, Arena.ofAuto(), cluster.getMetrics());
    loops.clear();
    for (int index = 0; index < LOOP_COUNT; index++) {
      Scheduler loop = getProcess().createThread(/* pacingLevel= */ busy ? 1 : 0);
      loops.add(
          new EventLoop(
              loop,
              new ValidatingMetadataClient(
                  loop,
                  createClient(loop),
                  directory,
                  cache,
                  simulator.splitRandom(),
                  cluster.getMetrics())));
    }
  }

  @Override
  void crash() {
    super.crash();
    listening = false;
    List.copyOf(pendingResponses).forEach(GatewayNode::resetConnection);
  }

  /** A gateway binds its port once it is ready. A paused one still accepts into its backlog. */
  boolean isListening() {
    listening = listening || (getProcess().isRunning() && directory.isReady());
    return listening;
  }

  void restart(boolean busy) {
    this.busy = busy;
    crash();
    start();
  }

  OptionalLong correctTime(long localMillis) {
    return loops.getFirst().client().correctTime(localMillis);
  }

  int getPendingCount() {
    return pendingResponses.size();
  }

  /** Puts a request into a socket buffer, from which an event loop reads it when it next runs. */
  <T> CompletableFuture<T> sendRequest(Function<MetadataClient, CompletableFuture<T>> operation) {
    CompletableFuture<T> response = new CompletableFuture<>();
    if (!isListening()) {
      resetConnection(response);
      return response;
    }
    pendingResponses.add(response);
    response.whenComplete((_, _) -> pendingResponses.removeIf(CompletableFuture::isDone));
    EventLoop loop = simulator.drawElement(loops);
    int generation = connectionGeneration;
    loop.scheduler()
        .execute(() -> {
          if (generation == connectionGeneration) {
            Futures.onComplete(
                operation.apply(loop.client()),
                response::complete,
                response::completeExceptionally);
          } else {
            simulator.countPath(RarePath.BUFFERED_REQUEST_DISCARDED);
            resetConnection(response);
          }
        });
    return response;
  }

  private CompletableFuture<?> closeConnections() {
    simulator.trace(() -> this + " closes its connections");
    simulator.countPath(RarePath.CLOCK_GAP_CLOSED_CONNECTIONS);
    return CompletableFuture.runAsync(() -> connectionGeneration++, getProcess().getServerThread());
  }

  private static void resetConnection(CompletableFuture<?> response) {
    response.completeExceptionally(
        new RpcException(RpcException.Code.DISCONNECTED, "Connection reset"));
  }
}
