package dev.tessera.metadata;

import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a planned stop of this node while a group needs its replica for a majority, because
 * another replica is catching up. A node that is down causes no delay: it may never return.
 */
public final class PeerCatchUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerCatchUp.class);
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long POLL_MILLIS = 100;
  private static final long DESCRIBE_TIMEOUT_MILLIS = 1_000;

  /** On the group's clock, which an idle group stamps about every 500 ms. */
  private static final long MAX_LAG_MILLIS = 1_000;

  private final MetadataService service;
  private final NodeContext node;

  public PeerCatchUp(MetadataService service) {
    this.service = service;
    this.node = service.getNode();
  }

  /**
   * Completes when no group waits for a peer, or after {@link #TIMEOUT_MILLIS}. Callable from any
   * thread.
   */
  public CompletableFuture<Empty> awaitPeers() {
    CompletableFuture<Empty> done = new CompletableFuture<>();
    node.scheduler().execute(() -> pollPeers(node.scheduler().getMillis(), 0, done));
    return done;
  }

  private void pollPeers(long startMillis, int pollCount, CompletableFuture<Empty> done) {
    Futures.onComplete(
        findWaitingGroupIds(),
        groupIds -> {
          if (groupIds.isEmpty() || node.scheduler().getMillis() - startMillis >= TIMEOUT_MILLIS) {
            done.complete(Empty.INSTANCE);
            return;
          }
          if (pollCount == 0) {
            LOGGER.info(
                "Waiting up to timeoutMillis={} for the other replicas of groupIds={} to catch up",
                TIMEOUT_MILLIS,
                groupIds);
          }
          node.scheduler().schedule(POLL_MILLIS, () -> pollPeers(startMillis, pollCount + 1, done));
        },
        done::completeExceptionally);
  }

  private CompletableFuture<List<Integer>> findWaitingGroupIds() {
    List<GroupStatus> groups =
        service.describeGroups().stream()
            .filter(group -> group.voters().contains(node.self()))
            .toList();
    return GroupSurvey.describeGroupsByAddress(
            node.rpc(), groups.stream().flatMap(this::getPeers), DESCRIBE_TIMEOUT_MILLIS)
        .thenApply(statusesByAddress ->
            groups.stream()
                .filter(group -> isWaiting(group, statusesByAddress))
                .map(GroupStatus::groupId)
                .toList());
  }

  /** A peer that responds without a status for the group is still opening its replica. */
  private boolean isWaiting(GroupStatus local, Map<String, List<GroupStatus>> statusesByAddress) {
    List<String> responding =
        getPeers(local)
            .map(NodeRef::address)
            .distinct()
            .filter(statusesByAddress::containsKey)
            .toList();
    List<GroupStatus> peers =
        responding.stream()
            .flatMap(address -> statusesByAddress.getOrDefault(address, List.of()).stream())
            .filter(peer -> peer.groupId() == local.groupId())
            .toList();
    long currentCount =
        peers.stream()
            .filter(peer ->
                peer.confirming() && local.clockMillis() - peer.clockMillis() <= MAX_LAG_MILLIS)
            .count();
    boolean hasLeader = local.leading() || peers.stream().anyMatch(GroupStatus::leading);
    return hasLeader
        && currentCount < responding.size()
        && currentCount <= local.voters().size() / 2;
  }

  private Stream<NodeRef> getPeers(GroupStatus group) {
    return group.voters().stream().filter(voter -> !voter.address().equals(node.self().address()));
  }
}
