package dev.tessera.raft.jraft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.identity.DiskReport;
import dev.tessera.raft.identity.DisklessObserver;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.identity.Observation;
import dev.tessera.raft.identity.Position;
import dev.tessera.raft.identity.Progress;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.netty.Addresses;
import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyRpcClient;
import dev.tessera.rpc.netty.NettyRpcServer;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.noop.NoopTimer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A restartable node with one replica, on a loopback address of its own. */
final class TestNode {
  static final String GROUP = "test";
  private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate();

  final Path directory;
  long minFreeBytes;
  long snapshotLogBytes = 256 << 10;
  Duration scrubPeriod = Duration.ofHours(1);
  Duration idlePeriod = Duration.ofHours(1);

  /** While it is incomplete, the replica's log thread stalls after each write. */
  volatile CompletableFuture<Empty> diskStall = completedFuture(Empty.INSTANCE);

  volatile @Nullable String failingHeartbeatAddress;

  /** Selects the outgoing append requests that fail. */
  volatile Predicate<AppendEntriesRequest> dropsAppend = _ -> false;

  /** Selects the addresses to which calls fail, except for heartbeats. */
  volatile Predicate<String> isUnreachable = _ -> false;

  List<String> coordinatorAddresses = List.of();

  /** Whether an operator accepts the disk at each start. */
  boolean acceptsDisk;

  String address;
  NodeRef self;
  NodeIdentity identity;
  JraftHost host;
  RaftReplica<Long> replica;
  RowStateMachine state;
  CompletableFuture<Throwable> failure;

  private EventLoopGroup loops;
  private NettyRpcServer server;
  private NettyScheduler scheduler;
  private RpcClient client;
  private SimpleMeterRegistry meters;

  TestNode(Path directory) {
    this.directory = directory;
    RandomGenerator random = ThreadLocalRandom.current();
    address =
        "127.%d.%d.%d:0"
            .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
  }

  private void startNetwork() throws IOException {
    loops = EventLoops.createGroup("test-node", 1);
    scheduler = new NettyScheduler(loops.next());
    HeartbeatDetector detector = new HeartbeatDetector(scheduler, new HeartbeatClient());
    detector.start();
    client = detector.monitorClient(new FilteringClient());
    server = new NettyRpcServer(loops, address, CREDENTIALS);
    address =
        address.replaceFirst(
            "\\d+$", String.valueOf(Addresses.parse(server.getAddress()).getPort()));
  }

  /** Starts only a {@link DisklessObserver}. */
  void startObserver() throws IOException {
    startNetwork();
    DisklessObserver.start(server, scheduler);
  }

  void stopNetwork() {
    server.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Blocks the event loop until {@code resumption} completes. */
  void pauseNetwork(CompletableFuture<?> resumption) {
    scheduler.execute(resumption::join);
  }

  void startHost() throws IOException {
    startNetwork();
    identity = NodeIdentity.open(directory);
    if (acceptsDisk) {
      Files.write(directory.resolve(NodeIdentity.ACCEPTANCE_FILE_NAME), new byte[0]);
    }
    identity.verifyDisk(address, coordinatorAddresses, server, scheduler, client);
    self = identity.getSelf();
    RaftSettings settings =
        new RaftSettings(
            32 << 20,
            snapshotLogBytes,
            64 << 20,
            RaftSettings.DEFAULT_SNAPSHOT_INTERVAL,
            idlePeriod,
            minFreeBytes,
            scrubPeriod);
    meters = new StallingRegistry();
    host = new JraftHost(identity, server, scheduler, client, settings, meters);
  }

  /** Returns the number of comparisons whose result this run has applied. */
  long countPasses() {
    return (long) meters.counter("tessera.raft.comparisons").count();
  }

  void openReplica(List<NodeRef> initialVoters) {
    state = new RowStateMachine();
    replica = host.openReplica(GROUP, initialVoters, state);
    failure = replica.getFailure();
  }

  /** Returns whether the replica votes for a candidate that has passed its pre-vote. */
  boolean grantsVote(long term) {
    return grantsVote(term, null);
  }

  /** The candidate claims to have {@code seen} that position of this replica. */
  boolean grantsVote(long term, @Nullable Observation seen) {
    return grantsVote(term, new LogId(1, term - 1), seen);
  }

  boolean grantsVote(long term, LogId lastLogId, @Nullable Observation seen) {
    NodeRef candidate = new NodeRef(1, address);
    Position position = new Position(0, 0);
    DiskReport report = new DiskReport(new Progress(1, position, position), null);
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId(GROUP)
            .setServerId(PeerIds.toPeerId(candidate).toString())
            .setPeerId(PeerIds.toPeerId(self).toString())
            .setTerm(term)
            .setLastLogTerm(lastLogId.getTerm())
            .setLastLogIndex(lastLogId.getIndex())
            .setPreVote(false)
            .build();
    Envelope envelope =
        new Envelope(
            GROUP,
            candidate,
            self.id(),
            report,
            new DiskReport(report.progress(), seen),
            new DiskHealth.Condition(false, false),
            Envelope.Payload.of(request),
            0,
            false);
    Envelope response =
        completedFuture(envelope)
            .thenComposeAsync(
                sent -> client.call(address, Envelope.CALL, sent, TestGroup.TIMEOUT.toMillis()),
                scheduler)
            .join();
    return response.payload().parseMessage() instanceof RequestVoteResponse vote
        && vote.getGranted();
  }

  boolean isLeader() {
    return host != null && state != null && state.leaderTerm != 0;
  }

  Path getReplicaDirectory() {
    return directory.resolve("node-" + self.id()).resolve("raft").resolve(GROUP);
  }

  /** Returns the first index of the oldest segment file. */
  long findFirstLogIndex() {
    return Arrays.stream(getReplicaDirectory().resolve("log").toFile().list())
        .filter(name -> name.endsWith(".log"))
        .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('-'))))
        .min()
        .orElse(0);
  }

  /** Cuts the network first, so that a leader cannot hand over. */
  void stop() throws IOException {
    diskStall.complete(Empty.INSTANCE);
    if (state != null) {
      state.removeStalls();
    }
    if (host != null) {
      stopNetwork();
      // A generation that is stored long after the network has stopped has no last contacts.
      identity.close();
      host.close();
      host = null;
    }
  }

  private final class FilteringClient implements RpcClient {
    private final RpcClient transport = new NettyRpcClient(scheduler, CREDENTIALS);

    @Override
    public <Q, R> CompletableFuture<R> call(
        String peerAddress, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      if (isUnreachable.test(peerAddress)) {
        return CompletableFuture.failedFuture(
            new RpcException(RpcException.Code.DISCONNECTED, "Injected failure"));
      }
      return request instanceof Envelope envelope
              && envelope.payload().parseMessage() instanceof AppendEntriesRequest append
              && dropsAppend.test(append)
          ? CompletableFuture.failedFuture(
              new RpcException(RpcException.Code.UNAVAILABLE, "Injected failure"))
          : transport.call(peerAddress, method, request, timeoutMillis);
    }
  }

  private final class HeartbeatClient implements RpcClient {
    private final RpcClient transport = new NettyRpcClient(scheduler, CREDENTIALS);

    @Override
    public <Q, R> CompletableFuture<R> call(
        String peerAddress, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      return peerAddress.equals(failingHeartbeatAddress)
          ? CompletableFuture.failedFuture(
              new RpcException(RpcException.Code.DISCONNECTED, "Injected failure"))
          : transport.call(peerAddress, method, request, timeoutMillis);
    }
  }

  /** The log thread records each write's duration before it reports the write as durable. */
  private final class StallingRegistry extends SimpleMeterRegistry {
    @Override
    public Timer timer(String name, String... tags) {
      return new NoopTimer(super.timer(name, tags).getId()) {
        @Override
        public void record(long amount, TimeUnit unit) {
          diskStall.join();
        }
      };
    }
  }
}
