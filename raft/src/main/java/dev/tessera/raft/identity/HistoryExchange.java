package dev.tessera.raft.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads, once in a run, what each other node knows beyond this node's generation. An election does
 * not have to include the replica that knows of a rollback, so Raft messages bring that too late.
 * Thread-safe.
 */
final class HistoryExchange {
  /**
   * Entries of the responder's ledger.
   *
   * @param replicas those of the caller's replicas
   * @param acceptedNodes the generations of the nodes whose disks an operator has accepted
   */
  record History(List<PeerLedger.Entry> replicas, List<PeerLedger.Entry> acceptedNodes) {
    static final History NONE = new History(List.of(), List.of());
  }

  private static final RpcMethod<NodeRef, History> READ_HISTORY =
      RpcMethod.of(11, "raft.readHistory", NodeRef.class, History.class);

  private final RpcClient client;
  private final Set<String> readAddresses = ConcurrentHashMap.newKeySet();
  private final Map<String, Map<Integer, PeerLedger.Entry>> entriesByGroup =
      new ConcurrentHashMap<>();

  HistoryExchange(RpcClient client) {
    this.client = client;
  }

  static void registerHandler(RpcServer server, PeerLedger ledger) {
    server.register(
        READ_HISTORY,
        caller ->
            completedFuture(
                new History(ledger.listReplicaEntries(caller.id()), ledger.listAcceptedNodes())));
  }

  /** Call it on the client's scheduler. A node of an earlier release has no history. */
  CompletableFuture<History> readHistory(String address, NodeRef self, long timeoutMillis) {
    return readAddresses.contains(address)
        ? completedFuture(History.NONE)
        : client
            .call(address, READ_HISTORY, self, timeoutMillis)
            .exceptionallyCompose(failure ->
                RpcException.hasCode(failure, RpcException.Code.UNAVAILABLE)
                    ? completedFuture(History.NONE)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Notes that the node {@code observerId} at {@code address} has responded with {@code history}.
   */
  void recordHistory(String address, int observerId, History history) {
    for (PeerLedger.Entry entry : history.replicas()) {
      entriesByGroup
          .computeIfAbsent(entry.scope(), _ -> new ConcurrentHashMap<>())
          .put(observerId, entry);
    }
    readAddresses.add(address);
  }

  /**
   * Returns whether the {@link DisklessObserver} at {@code address} was in contact with the run
   * that stored the generation at which this one started, and does not ask it again. It records
   * only verified runs, so it is no evidence for a minor generation.
   */
  boolean hasSeenLastGeneration(String address, History history, Progress own) {
    readAddresses.add(address);
    return !AcceptedGenerations.hasMinorCount(own.start())
        && history.replicas().stream()
            .filter(entry -> entry.scope().equals(PeerLedger.VERIFIED_RUN_SCOPE))
            .map(PeerLedger.Entry::observation)
            .anyMatch(seen ->
                seen.incarnation() != own.incarnation()
                    && seen.position().sequence() >= own.start().sequence() - 1);
  }

  /** Returns what the other nodes have seen of this node's replica, by their IDs. */
  Map<Integer, PeerLedger.Entry> getEntries(String groupName) {
    return entriesByGroup.getOrDefault(groupName, Map.of());
  }
}
