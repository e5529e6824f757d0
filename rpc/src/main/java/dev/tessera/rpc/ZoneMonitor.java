package dev.tessera.rpc;

import static dev.tessera.rpc.HeartbeatDetector.MIN_TIMEOUT_MILLIS;
import static dev.tessera.rpc.HeartbeatDetector.TICK_MILLIS;

import dev.tessera.rpc.FailureDetector.ZoneMember;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspects a whole zone from a few of its members, at a cost that does not depend on its size
 * (journal/zone-suspicion.md). Confined to the detector's scheduler, except for {@link
 * #isSuspected}.
 *
 * <p>When a member is silent, the zone's <em>sentinels</em> get a heartbeat on connections that are
 * already open. The zone is suspected if none of its members responds while other zones complete
 * several round trips, one after another. A starved process or a slow network delays those too, so
 * this timeout needs no margin for either. Any member's response ends the suspicion.
 */
final class ZoneMonitor {
  private static final int SENTINEL_COUNT = 4;
  private static final int MIN_OPEN_SENTINEL_COUNT = 3;
  private static final int CONTROL_ROUND_COUNT = 4;

  /** With more zones, each is too small a part of the cluster to be worth its connections. */
  private static final int MAX_ZONE_COUNT = 16;

  /** The transport closes a connection after 60 s without a call. */
  private static final long KEEPALIVE_MILLIS = 20_000;

  private static final long OPEN_CONNECTION_MILLIS = 50_000;

  /** A zone of which a member has responded this recently gets no check. */
  private static final long MIN_SILENCE_MILLIS = 2 * TICK_MILLIS;

  /**
   * While a zone is suspected, its other members get a heartbeat in turn, which finds survivors.
   */
  private static final long SEARCH_PERIOD_MILLIS = 250;

  // All members are probed if half of a sample has not responded in time, although others have.
  private static final int SAMPLE_SIZE = 6;
  private static final long SAMPLE_TIMEOUT_MILLIS = 400;
  private static final long SWEEP_PERIOD_MILLIS = 10_000;

  /**
   * After a zone's return, all processes reconnect at once. A sample is then slow, and probes of
   * all members would add a handshake for each of them (journal/thousand-nodes.md).
   */
  private static final long RECONNECTION_MILLIS = 20_000;

  /** Probing all members of a zone up to this size is always cheap. */
  private static final int MAX_SMALL_ZONE_SIZE = 32;

  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final Logger LOG = LoggerFactory.getLogger(ZoneMonitor.class);

  /** The detector's peers. */
  interface Peers {
    /** Sends one heartbeat, whose failure makes no peer suspected. */
    CompletableFuture<?> sendHeartbeat(String address);

    /** Returns twice the peer's recent delay, or infinity if that is unknown. */
    double getAdaptiveTimeoutMillis(String address);

    void probePeer(String address);

    void onSuspicionChanged(String address);
  }

  private final Peers peers;

  /** Gives each process other sentinels. */
  private final long seed;

  private final Map<String, Zone> zonesByName = new TreeMap<>();
  private final Set<String> liveAddresses = new HashSet<>();
  private volatile Map<String, Zone> zonesByAddress = Map.of();
  private volatile boolean suspectsAnyZone;
  private long nowMillis;

  ZoneMonitor(Peers peers, long seed) {
    this.peers = peers;
    this.seed = seed;
  }

  void setZones(List<ZoneMember> members) {
    Map<String, Set<String>> addressesByZone = new TreeMap<>();
    liveAddresses.clear();
    for (ZoneMember member : members) {
      addressesByZone.computeIfAbsent(member.zone(), _ -> new HashSet<>()).add(member.address());
      if (member.isLive()) {
        liveAddresses.add(member.address());
      }
    }
    boolean isUseful =
        addressesByZone.size() <= MAX_ZONE_COUNT
            && addressesByZone.values().stream()
                .anyMatch(addresses -> addresses.size() >= MIN_OPEN_SENTINEL_COUNT);
    Map<String, Set<String>> monitored = isUseful ? addressesByZone : Map.of();
    for (Zone zone : List.copyOf(zonesByName.values())) {
      if (!monitored.containsKey(zone.name)) {
        zone.setSuspected(false);
        zonesByName.remove(zone.name);
      }
    }
    Map<String, Zone> byAddress = new HashMap<>();
    monitored.forEach((name, addresses) -> {
      Zone zone = zonesByName.computeIfAbsent(name, Zone::new);
      zone.setMembers(addresses);
      addresses.forEach(address -> byAddress.put(address, zone));
    });
    zonesByAddress = byAddress;
  }

  /** Callable from any thread. */
  boolean isSuspected(String address) {
    Zone zone = suspectsAnyZone ? zonesByAddress.get(address) : null;
    return zone != null && zone.isSuspected;
  }

  /** Records a response that has arrived since the previous tick. */
  void recordResponse(String address) {
    Zone zone = zonesByAddress.get(address);
    // The tick after the start of a check can still report a response from before it.
    if (zone != null && nowMillis >= zone.checkStartMillis + TICK_MILLIS) {
      zone.recordResponse(address);
    }
  }

  /** Checks the zone of {@code address}, which is silent or, if {@code isRefused}, disconnected. */
  void recordSilence(String address, boolean isRefused) {
    Zone zone = zonesByAddress.get(address);
    if (zone != null
        && !zone.isSuspected
        && zone.check == null
        && (isRefused || nowMillis - zone.lastResponseMillis >= MIN_SILENCE_MILLIS)) {
      zone.startCheck();
    }
  }

  /** See {@link FailureDetector#probeZone}. */
  void sampleZone(String address) {
    Zone zone = zonesByAddress.get(address);
    if (zone != null
        && !zone.isSuspected
        && zone.sample == null
        && (zone.members.size() <= MAX_SMALL_ZONE_SIZE || !isReconnecting())
        && nowMillis - zone.lastSweepMillis >= SWEEP_PERIOD_MILLIS) {
      zone.sample = new Probe(zone, zone.takeNextMembers(SAMPLE_SIZE));
    }
  }

  /**
   * Returns whether the zone of {@code address} has ceased to be suspected after {@code millis}.
   */
  boolean hasReturnedAfter(String address, long millis) {
    Zone zone = zonesByAddress.get(address);
    return zone != null && zone.returnMillis > millis;
  }

  private boolean isReconnecting() {
    return zonesByName.values().stream()
        .anyMatch(zone -> nowMillis - zone.returnMillis < RECONNECTION_MILLIS);
  }

  /** Runs after the peers' tick. */
  void runTick() {
    nowMillis += TICK_MILLIS;
    zonesByName.values().forEach(Zone::runTick);
  }

  /** One heartbeat to each of some members, and the round trips to other zones since then. */
  private final class Probe {
    private final Zone zone;
    private final long startMillis = nowMillis;
    private final Set<String> silentAddresses;
    private final int addressCount;
    private int refusalCount;
    private int startedRoundCount;
    private int completedRoundCount;

    Probe(Zone zone, List<String> addresses) {
      this.zone = zone;
      silentAddresses = new HashSet<>(addresses);
      addressCount = addresses.size();
      for (String address : addresses) {
        Futures.onComplete(
            zone.sendHeartbeat(address),
            _ -> silentAddresses.remove(address),
            failure ->
                refusalCount +=
                    RpcException.hasCode(failure, RpcException.Code.DISCONNECTED) ? 1 : 0);
      }
      startRound();
    }

    /** The first response of any other zone completes a round. */
    void startRound() {
      if (startedRoundCount > completedRoundCount || completedRoundCount == CONTROL_ROUND_COUNT) {
        return;
      }
      int round = ++startedRoundCount;
      for (Zone other : zonesByName.values()) {
        if (!other.equals(zone) && !other.isSuspected) {
          other
              .sendHeartbeat(other.lastResponder)
              .thenRun(() -> completedRoundCount = Math.max(completedRoundCount, round));
        }
      }
    }

    boolean hasTimedOut(double timeoutMillis) {
      return (completedRoundCount == CONTROL_ROUND_COUNT && getAgeMillis() >= timeoutMillis)
          || (completedRoundCount > 0 && refusalCount == addressCount);
    }

    /** Returns whether this process itself is probably cut off or stalled. */
    boolean isInconclusive() {
      return getAgeMillis() > (completedRoundCount + 1) * HeartbeatDetector.MAX_TIMEOUT_MILLIS;
    }

    private long getAgeMillis() {
      return nowMillis - startMillis;
    }
  }

  private final class Zone {
    private final String name;
    private final Map<String, Long> responseMillisBySentinel = new HashMap<>();
    private volatile boolean isSuspected;

    /** The live ones first, in an order of this process that a change of other members keeps. */
    private List<String> members = List.of();

    private String lastResponder = "";
    private long lastResponseMillis = NEVER;
    private long checkStartMillis = NEVER;
    private long lastKeepaliveMillis = NEVER;
    private long lastSweepMillis = NEVER;
    private long returnMillis = NEVER;
    private int nextMemberIndex = SENTINEL_COUNT;
    private @Nullable Probe check;
    private @Nullable Probe sample;

    Zone(String name) {
      this.name = name;
    }

    /** {@code addresses} is not empty. */
    void setMembers(Set<String> addresses) {
      members =
          addresses.stream()
              .sorted(
                  Comparator.comparing((String address) -> !liveAddresses.contains(address))
                      .thenComparingLong(
                          address -> new SplittableRandom(seed + address.hashCode()).nextLong()))
              .toList();
      if (!addresses.contains(lastResponder) || !liveAddresses.contains(lastResponder)) {
        lastResponder = members.getFirst();
      }
      responseMillisBySentinel.keySet().retainAll(listSentinels());
      if (listSentinels().stream().filter(liveAddresses::contains).count()
          > responseMillisBySentinel.size()) {
        lastKeepaliveMillis = NEVER;
      }
    }

    void recordResponse(String address) {
      lastResponder = address;
      lastResponseMillis = nowMillis;
      check = null;
      setSuspected(false);
    }

    /** The last responder keeps a zone from being suspected whose sentinels alone have failed. */
    void startCheck() {
      Set<String> addresses = new LinkedHashSet<>(listSentinels());
      addresses.removeIf(address ->
          liveAddresses.contains(address)
              && nowMillis - responseMillisBySentinel.getOrDefault(address, NEVER)
                  > OPEN_CONNECTION_MILLIS);
      if (addresses.size() >= MIN_OPEN_SENTINEL_COUNT) {
        addresses.add(lastResponder);
        checkStartMillis = nowMillis;
        check = new Probe(this, List.copyOf(addresses));
      }
    }

    void runTick() {
      if (nowMillis - lastKeepaliveMillis >= KEEPALIVE_MILLIS) {
        lastKeepaliveMillis = nowMillis;
        listSentinels().forEach(this::sendHeartbeat);
      }
      if (isSuspected && nowMillis % SEARCH_PERIOD_MILLIS == 0) {
        takeNextMembers(1).forEach(this::sendHeartbeat);
      }
      if (check != null) {
        continueCheck(check);
      }
      if (sample != null) {
        continueSample(sample);
      }
    }

    private void continueCheck(Probe probe) {
      double timeoutMillis =
          probe.silentAddresses.stream()
              .mapToDouble(peers::getAdaptiveTimeoutMillis)
              .filter(Double::isFinite)
              .min()
              .orElse(0);
      if (probe.hasTimedOut(Math.max((double) MIN_TIMEOUT_MILLIS, timeoutMillis))) {
        check = null;
        setSuspected(true);
      } else if (probe.isInconclusive()) {
        check = null;
      } else {
        probe.startRound();
      }
    }

    private void continueSample(Probe probe) {
      if (isSuspected
          || 2 * probe.silentAddresses.size() < probe.addressCount
          || probe.isInconclusive()) {
        sample = null;
      } else if (check == null && probe.hasTimedOut((double) SAMPLE_TIMEOUT_MILLIS)) {
        sample = null;
        lastSweepMillis = nowMillis;
        members.forEach(peers::probePeer);
      } else {
        probe.startRound();
      }
    }

    CompletableFuture<?> sendHeartbeat(String address) {
      return peers
          .sendHeartbeat(address)
          .thenRun(() -> {
            if (listSentinels().contains(address)) {
              responseMillisBySentinel.put(address, nowMillis);
            }
            recordResponse(address);
          });
    }

    List<String> takeNextMembers(int maxCount) {
      List<String> addresses = new ArrayList<>();
      while (addresses.size() < Math.min(maxCount, members.size())) {
        nextMemberIndex %= members.size();
        addresses.add(members.get(nextMemberIndex++));
      }
      return addresses;
    }

    private List<String> listSentinels() {
      return members.subList(0, Math.min(SENTINEL_COUNT, members.size()));
    }

    void setSuspected(boolean suspected) {
      if (suspected != isSuspected) {
        isSuspected = suspected;
        suspectsAnyZone = zonesByName.values().stream().anyMatch(zone -> zone.isSuspected);
        // A returned zone's connections are closed, and it may fail again.
        lastKeepaliveMillis = suspected ? nowMillis : NEVER;
        if (!suspected) {
          returnMillis = nowMillis;
        }
        members.forEach(peers::onSuspicionChanged);
        LOG.info("Zone name={} has suspected={}, memberCount={}", name, suspected, members.size());
      }
    }
  }
}
