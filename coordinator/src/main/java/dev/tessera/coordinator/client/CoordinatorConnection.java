package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.CoordinatorRpc.SyncRequest;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailFastClient;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the coordinator leader. A <i>round</i> tries each address once, starting with the last
 * known leader's, and skips a leader with another cluster ID. Confined to a scheduler.
 */
final class CoordinatorConnection {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorConnection.class);

  /** The leader compares the cluster ID in these requests with its own. */
  private static final Set<Integer> METHOD_IDS_WITH_CLUSTER_ID =
      Set.of(
          CoordinatorRpc.HEARTBEAT.id(),
          CoordinatorRpc.SYNC.id(),
          CoordinatorRpc.READ_COMMITTED_KEYS.id());

  private static final long FIRST_ATTEMPT_TIMEOUT_MILLIS = 1_000;

  /** The delay between rounds doubles within these bounds. Jitter adds up to as much again. */
  private static final long MIN_RETRY_DELAY_MILLIS = 100;

  private static final long MAX_RETRY_DELAY_MILLIS = 400;

  private final Scheduler scheduler;
  private final RpcClient client;
  private final RandomGenerator random;
  private final List<String> configuredAddresses;
  private final LongSupplier clusterIdSupplier;
  private final Set<String> loggedForeignAddresses = new HashSet<>();
  private List<String> addresses;
  private String leaderAddress;

  /** While {@code clusterIdSupplier} returns 0, the leader of any cluster is accepted. */
  CoordinatorConnection(
      Scheduler scheduler,
      RpcClient client,
      RandomGenerator random,
      List<String> addresses,
      LongSupplier clusterIdSupplier) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("The list of coordinator addresses is empty");
    }
    this.scheduler = scheduler;
    this.client = FailFastClient.wrapClient(scheduler, client);
    this.random = random;
    this.clusterIdSupplier = clusterIdSupplier;
    this.configuredAddresses = List.copyOf(addresses);
    this.addresses = configuredAddresses;
    this.leaderAddress = addresses.getFirst();
  }

  /** Also tries the coordinators of {@code map}, which may have replaced the configured ones. */
  void learnAddresses(ClusterMap map) {
    Stream<String> registered =
        map.nodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.COORDINATOR)
            .map(node -> node.ref().address());
    addresses = Stream.concat(configuredAddresses.stream(), registered).distinct().toList();
  }

  /**
   * Keeps this client's and the failure detector's connections to the followers open. A new leader
   * would otherwise get two handshakes from every node at once (journal/thousand-nodes.md).
   */
  void pingFollowers() {
    for (String address : addresses) {
      if (!address.equals(leaderAddress)) {
        client.getFailureDetector().probePeer(address);
        client.call(
            address, HeartbeatDetector.HEARTBEAT, Empty.INSTANCE, FIRST_ATTEMPT_TIMEOUT_MILLIS);
      }
    }
  }

  /** Makes an unknown {@code namedAddress} the next one to try. The next map replaces it. */
  private void addAddressAfter(String followerAddress, @Nullable String namedAddress) {
    if (namedAddress != null && !addresses.contains(namedAddress)) {
      List<String> extended = new ArrayList<>(addresses);
      extended.add(addresses.indexOf(followerAddress) + 1, namedAddress);
      addresses = extended;
    }
  }

  /** Executes {@code command} exactly once. After a failure other than INVALID, at most once. */
  CompletableFuture<CommandResult> executeCommand(
      Command command, String actor, long timeoutMillis) {
    return call(
        CoordinatorRpc.EXECUTE,
        new CommandRequest(random.nextLong(1, Long.MAX_VALUE), command, actor),
        timeoutMillis);
  }

  /** Appends {@code events} to the audit log exactly once. After a failure, at most once. */
  CompletableFuture<?> appendAuditEvents(List<AuditEvent> events, long timeoutMillis) {
    return call(
        CoordinatorRpc.APPEND_AUDIT_EVENTS,
        new CoordinatorRpc.AuditAppend(random.nextLong(1, Long.MAX_VALUE), events),
        timeoutMillis);
  }

  /** Repeats an idempotent request until the leader responds or {@code timeoutMillis} pass. */
  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return new Call<>(method, request, timeoutMillis, true).sendAttempt();
  }

  /** Like {@link #call}, with a single round. */
  <Q, R> CompletableFuture<R> callOnce(RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return new Call<>(method, request, timeoutMillis, false).sendAttempt();
  }

  private final class Call<Q, R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final RpcMethod<Q, R> method;
    private final Q request;
    private final long deadlineMillis;
    private final boolean repeatsRounds;
    private long attemptTimeoutMillis = FIRST_ATTEMPT_TIMEOUT_MILLIS;
    private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    private int roundAttemptCount;
    private @Nullable Throwable leaderFailure;

    Call(RpcMethod<Q, R> method, Q request, long timeoutMillis, boolean repeatsRounds) {
      this.method = method;
      this.request = request;
      this.deadlineMillis = scheduler.getMillis() + timeoutMillis;
      this.repeatsRounds = repeatsRounds;
    }

    CompletableFuture<R> sendAttempt() {
      String address = leaderAddress;
      Futures.onComplete(
          verifyClusterId(address).thenCompose(_ -> sendRequest(address, method, request)),
          result::complete,
          failure -> handleFailure(address, failure));
      return result;
    }

    /** Precedes a request that has no cluster ID. The maximum version selects an empty delta. */
    private CompletableFuture<?> verifyClusterId(String address) {
      long clusterId = clusterIdSupplier.getAsLong();
      return clusterId == 0 || METHOD_IDS_WITH_CLUSTER_ID.contains(method.id())
          ? CompletableFuture.completedFuture(null)
          : sendRequest(
              address,
              CoordinatorRpc.SYNC,
              new SyncRequest(new StateVersion(clusterId, Long.MAX_VALUE), false));
    }

    private <A, B> CompletableFuture<B> sendRequest(
        String address, RpcMethod<A, B> sentMethod, A sentRequest) {
      long timeoutMillis =
          Math.clamp(deadlineMillis - scheduler.getMillis(), 1, attemptTimeoutMillis);
      return client
          .call(address, sentMethod, sentRequest, timeoutMillis)
          .thenApply(response -> {
            // The leader of a new cluster has clusterId=0 until its first change, and rejects no
            // caller.
            long clusterId = clusterIdSupplier.getAsLong();
            if (clusterId != 0
                && response instanceof StateDelta delta
                && delta.clusterId() != clusterId) {
              throw CoordinatorRpc.createClusterMismatch(clusterId, delta.clusterId());
            }
            return response;
          });
    }

    private void handleFailure(String address, Throwable failure) {
      if (CoordinatorRpc.isClusterMismatch(Futures.unwrap(failure))) {
        if (loggedForeignAddresses.add(address)) {
          LOG.warn("Skipping the coordinator at address={}: {}", address, failure.getMessage());
        }
      } else if (RpcException.hasCode(failure, Code.INVALID)
          || RpcException.hasCode(failure, Code.ABORTED)) {
        result.completeExceptionally(failure);
        return;
      }
      if (RpcException.hasCode(failure, Code.TIMEOUT)) {
        attemptTimeoutMillis *= 2;
      }
      boolean isLeader = RpcException.hasCode(failure, Code.OVERLOADED);
      if (isLeader) {
        leaderFailure = failure;
      }
      String namedAddress = CoordinatorRpc.findLeaderAddress(Futures.unwrap(failure));
      // Concurrent calls fail together; only the first of them moves on to the next address.
      if (!isLeader && address.equals(leaderAddress)) {
        addAddressAfter(address, namedAddress);
        leaderAddress = addresses.get((addresses.indexOf(address) + 1) % addresses.size());
      }
      if (!isLeader && ++roundAttemptCount < addresses.size()) {
        scheduleAttempt(0, failure);
      } else if (repeatsRounds) {
        roundAttemptCount = 0;
        scheduleAttempt(retryDelayMillis + random.nextLong(retryDelayMillis), failure);
        retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
      } else {
        failCall(failure);
      }
    }

    private void scheduleAttempt(long delayMillis, Throwable lastFailure) {
      if (scheduler.getMillis() + delayMillis < deadlineMillis) {
        scheduler.schedule(delayMillis, this::sendAttempt);
      } else {
        failCall(lastFailure);
      }
    }

    private void failCall(Throwable lastFailure) {
      if (leaderFailure != null) {
        result.completeExceptionally(leaderFailure);
        return;
      }
      result.completeExceptionally(
          new RpcException(
              Code.UNAVAILABLE,
              "No coordinator leader responded at addresses=%s: %s"
                  .formatted(addresses, lastFailure.getMessage())));
    }
  }
}
