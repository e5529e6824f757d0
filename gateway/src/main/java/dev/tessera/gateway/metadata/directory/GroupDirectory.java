package dev.tessera.gateway.metadata.directory;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Polls the storage nodes for their groups' epochs and clocks, on one scheduler, for all event
 * loops of a gateway. The coordinator only tells it whom to ask.
 */
public final class GroupDirectory {
  private static final long POLL_PERIOD_MILLIS = 250;
  private static final long MIN_REFRESH_PERIOD_MILLIS = 10;

  /** A refresh of all groups takes one such period for each this many nodes. */
  private static final int POLLS_PER_REFRESH_PERIOD = 6;

  /** Without a response from any storage node for this long, another gateway should serve. */
  private static final long STORAGE_TIMEOUT_MILLIS = 5_000;

  /** A move leaves a gap in the routes until the destination's next epoch has been polled. */
  private static final long ROUTE_GAP_TIMEOUT_MILLIS = 5_000;

  /** With more nodes than this, each period polls the next few of them. */
  private static final int MIN_POLLS_PER_PERIOD = 4;

  /**
   * Keeps each clock's step below the limit of {@link GroupClocks} if only one replica responds.
   */
  private static final int MAX_PERIODS_PER_CYCLE = 6;

  private final Scheduler scheduler;
  private final RpcClient rpc;
  private final Supplier<ClusterMap> clusterMap;
  private final GroupClocks clocks;
  private final StorageClocks wallClocks;
  private final CommittedVersions committedVersions;
  private final MonotonicClocks monotonicClocks = new MonotonicClocks();
  private final Set<String> polledAddresses = new HashSet<>();
  private final Set<Integer> groupsToRefresh = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean refreshScheduled = new AtomicBoolean();
  private volatile RoutingTable table = RoutingTable.EMPTY;
  private volatile DateLimits dateLimits = DateLimits.NONE;

  /** Only grows, because a read may return from a group that has given its range away since. */
  private volatile List<LostDates> lostDates = List.of();

  private Map<String, String> zonesByAddress = Map.of();
  private long zonesMapVersion = -1;
  private Runnable freezeListener = () -> {};
  private long lastResponseMillis;
  private volatile boolean reachesStorage;
  private long lastCompleteTableMillis;
  private volatile boolean hadRecentRoutes;
  private int nextPollIndex;
  private long nextFullRefreshMillis = Long.MIN_VALUE;

  /** Stands for every group in {@link #requestRefresh}. */
  public static final int ALL_GROUPS = 0;

  /** {@code closeConnections} closes every client connection, and discards the accept backlog. */
  public GroupDirectory(
      Scheduler scheduler,
      RpcClient rpc,
      Supplier<ClusterMap> clusterMap,
      Supplier<CompletableFuture<?>> closeConnections) {
    this.scheduler = scheduler;
    this.committedVersions = new CommittedVersions(scheduler::getNanos);
    this.rpc = rpc;
    this.clusterMap = clusterMap;
    this.clocks = new GroupClocks(scheduler, closeConnections);
    this.wallClocks = new StorageClocks(scheduler, () -> requestRefresh(ALL_GROUPS));
  }

  /**
   * Runs {@code listener} on the scheduler when a storage node's clock shows that this machine's
   * has stood still, as in a frozen virtual machine. Call it before {@link #start}.
   */
  public void setFreezeListener(Runnable listener) {
    freezeListener = listener;
  }

  public void start() {
    requestRefresh(ALL_GROUPS);
    scheduler.scheduleRepeating(
        POLL_PERIOD_MILLIS,
        () -> {
          clocks.observeClocks(List.of());
          if (scheduler.getMillis() - lastResponseMillis > STORAGE_TIMEOUT_MILLIS) {
            reachesStorage = false;
          }
          if (table.isComplete()) {
            hadRecentRoutes = true;
            lastCompleteTableMillis = scheduler.getMillis();
          } else if (scheduler.getMillis() - lastCompleteTableMillis > ROUTE_GAP_TIMEOUT_MILLIS) {
            hadRecentRoutes = false;
          }

          pollNextNodes();
        });
  }

  /**
   * Returns whether a storage node responds, every key has or recently had a route, every group
   * that owns a range a clock, and two zones have told the time.
   */
  public boolean isReady() {
    return reachesStorage
        && (hadRecentRoutes || table.isComplete())
        && wallClocks.hasSampledTwoZones()
        && clusterMap.get().groups().stream()
            .filter(group -> !table.getRecord(group.id()).ranges().isEmpty())
            .allMatch(group -> clocks.getCurrent().groupClocks().containsKey(group.id()));
  }

  /** Callable from any thread. */
  public boolean allowsWireVersion(int version) {
    return clusterMap.get().allowsWireVersion(version);
  }

  /** Returns the number of nodes that serve metadata requests. Callable from any thread. */
  public int countPeers() {
    return table.countPeers();
  }

  public RoutingTable getTable() {
    return table;
  }

  public WriteDeadline getClocks() {
    return clocks.getCurrent();
  }

  public DateLimits getDateLimits() {
    return dateLimits;
  }

  public List<LostDates> getLostDates() {
    return lostDates;
  }

  public StorageClocks getWallClocks() {
    return wallClocks;
  }

  public CommittedVersions getCommittedVersions() {
    return committedVersions;
  }

  public MonotonicClocks getMonotonicClocks() {
    return monotonicClocks;
  }

  /** Callable from any thread. */
  public void observeCommit(int groupId, long version) {
    committedVersions.observeCommit(groupId, version);
  }

  /** Polls a group's replicas soon. Callable from any thread. */
  public void requestRefresh(int groupId) {
    groupsToRefresh.add(groupId);
    if (refreshScheduled.compareAndSet(false, true)) {
      scheduler.execute(this::refreshGroups);
    }
  }

  private void refreshGroups() {
    Set<Integer> groupIds = new HashSet<>(groupsToRefresh);
    long nowMillis = scheduler.getMillis();
    if (nowMillis < nextFullRefreshMillis) {
      groupIds.remove(ALL_GROUPS); // It stays requested.
    }
    groupsToRefresh.removeAll(groupIds);
    List<String> addresses = listAddresses(groupIds);
    if (groupIds.contains(ALL_GROUPS)) {
      nextFullRefreshMillis =
          nowMillis + MIN_REFRESH_PERIOD_MILLIS * addresses.size() / POLLS_PER_REFRESH_PERIOD;
    }
    addresses.forEach(this::pollNode);
    scheduler.schedule(
        MIN_REFRESH_PERIOD_MILLIS,
        () -> {
          refreshScheduled.set(false);
          groupsToRefresh.stream().findAny().ifPresent(this::requestRefresh);
        });
  }

  /** Polls one zone after another, which spreads the replicas of each group over the cycle. */
  private void pollNextNodes() {
    Map<String, String> zones = getZonesByAddress();
    List<String> addresses = new ArrayList<>(listAddresses(Set.of(ALL_GROUPS)));
    addresses.sort(Comparator.comparing(address -> zones.getOrDefault(address, "")));
    int pollCount =
        Math.max(
            Math.min(addresses.size(), MIN_POLLS_PER_PERIOD),
            Math.ceilDiv(addresses.size(), MAX_PERIODS_PER_CYCLE));
    for (int count = 0; count < pollCount; count++) {
      nextPollIndex %= addresses.size();
      pollNode(addresses.get(nextPollIndex++));
    }
  }

  private Map<String, String> getZonesByAddress() {
    ClusterMap map = clusterMap.get();
    if (map.version() != zonesMapVersion) {
      zonesMapVersion = map.version();
      zonesByAddress = new HashMap<>();
      map.nodes().forEach(node -> zonesByAddress.put(node.ref().address(), node.zone()));
    }
    return zonesByAddress;
  }

  private List<String> listAddresses(Set<Integer> groupIds) {
    Set<String> addresses = new LinkedHashSet<>();
    for (GroupPlacement group : clusterMap.get().groups()) {
      if (groupIds.contains(ALL_GROUPS) || groupIds.contains(group.id())) {
        group.replicas().forEach(replica -> addresses.add(replica.address()));
        table.getRecord(group.id()).fenceSet().forEach(replica -> addresses.add(replica.address()));
      }
    }
    return List.copyOf(addresses);
  }

  private void pollNode(String address) {
    if (polledAddresses.add(address)) {
      long startMillis = scheduler.getMillis();
      long startNanos = scheduler.getNanos();
      Futures.onComplete(
          rpc.call(
              address,
              MetadataRpc.DESCRIBE_GROUPS,
              Empty.INSTANCE,
              rpc.getFailureDetector().getCallTimeoutMillis()),
          statuses -> {
            polledAddresses.remove(address);
            lastResponseMillis = scheduler.getMillis();
            reachesStorage = true;
            clocks.observeClocks(statuses.groups());
            if (monotonicClocks.addSample(
                address,
                statuses.clockId(),
                statuses.monotonicMillis(),
                startNanos,
                scheduler.getNanos())) {
              freezeListener.run();
            }
            wallClocks.addSample(
                address,
                getZonesByAddress().getOrDefault(address, address),
                statuses.wallClockMillis(),
                statuses.monotonicMillis(),
                startMillis);
            dateLimits = dateLimits.withStatuses(statuses.groups());
            RoutingTable updated = table;
            for (GroupStatus status : statuses.groups()) {
              observeCommit(status.groupId(), status.version());
              if (!lostDates.containsAll(status.lostDates())) {
                lostDates =
                    Stream.concat(lostDates.stream(), status.lostDates().stream())
                        .distinct()
                        .toList();
              }
              updated = updated.withRecord(status.groupId(), status.record());
            }
            table = updated.withoutGroups(clusterMap.get()::isLostGroup);
          },
          _ -> polledAddresses.remove(address));
    }
  }
}
