package dev.tessera.gateway.metadata.watch;

import dev.tessera.gateway.metadata.PrefixWatcher;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.RoutingTable;
import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Watches prefixes by polling their witness markers in bulk. A waiting request therefore costs 12
 * bytes a round, and no state outside its gateway (journal/tenants.md).
 */
public final class MarkerWatcher implements PrefixWatcher {
  private static final long ROUND_PERIOD_MILLIS = 400;

  /** Bounds how long one call occupies a witness, whose validations wait behind it. */
  private static final int MAX_CALL_WATCH_COUNT = 2_048;

  /** Each ended watch starts a read, and a new witness may end all of them. */
  private static final int MAX_ENDS_PER_ROUND = 8_192;

  /** A watch that no witness answers for this long ends, because a read has other paths. */
  private static final long MAX_SILENCE_MILLIS = 2_000;

  private static final int UNKNOWN_GROUP_ID = -1;

  private final GroupCalls calls;

  /** From the oldest, so that the limit of a round starves none. */
  private final Set<Watch> watches = new LinkedHashSet<>();

  /** The version that each group's leader had applied at the last response. */
  private final Map<Integer, Long> appliedVersions = new HashMap<>();

  private final Set<Integer> polledGroupIds = new HashSet<>();
  private boolean isRoundScheduled;
  private int remainingEndCount;

  private static final class Watch {
    final ObjectKey prefix;
    final int prefixHash;
    final int bucketHash;
    final int groupId;
    final Listener listener;
    long version;
    long lastAnswerMillis;

    Watch(ObjectKey prefix, Baseline baseline, Listener listener, long nowMillis) {
      this.prefix = prefix;
      this.prefixHash = KeyHashes.hashParent(prefix);
      this.bucketHash = KeyHashes.hashBucketState(prefix.getBucketId());
      this.groupId = baseline.groupId();
      this.version = baseline.version();
      this.listener = listener;
      this.lastAnswerMillis = nowMillis;
    }
  }

  public MarkerWatcher(GroupCalls calls) {
    this.calls = calls;
  }

  @Override
  public Baseline getBaseline(ObjectKey prefix) {
    RoutingTable.Route route = calls.getDirectory().getTable().findRoute(prefix);
    return route == null
        ? new Baseline(UNKNOWN_GROUP_ID, 0)
        : new Baseline(route.groupId(), appliedVersions.getOrDefault(route.groupId(), 0L));
  }

  @Override
  public Runnable startWatch(ObjectKey prefix, Baseline baseline, Listener listener) {
    Watch watch = new Watch(prefix, baseline, listener, calls.getScheduler().getMillis());
    watches.add(watch);
    scheduleRound();
    return () -> watches.remove(watch);
  }

  private void scheduleRound() {
    if (!isRoundScheduled && !watches.isEmpty()) {
      isRoundScheduled = true;
      calls.getScheduler().schedule(ROUND_PERIOD_MILLIS, this::startRound);
    }
  }

  private void startRound() {
    isRoundScheduled = false;
    scheduleRound();
    remainingEndCount = MAX_ENDS_PER_ROUND;
    long nowMillis = calls.getScheduler().getMillis();
    RoutingTable table = calls.getDirectory().getTable();
    Map<Integer, List<Watch>> watchesByGroupId = new TreeMap<>();
    for (Watch watch : List.copyOf(watches)) {
      RoutingTable.Route route = table.findRoute(watch.prefix);
      if (watch.listener.isEnding()
          || nowMillis - watch.lastAnswerMillis >= MAX_SILENCE_MILLIS
          || (route != null && route.groupId() != watch.groupId)) {
        endWatch(watch);
      } else if (route != null) {
        // The range may have been written elsewhere before it returned to this group.
        if (route.owned().arrivalVersion() > watch.version) {
          watch.version = 0;
        }
        watchesByGroupId.computeIfAbsent(watch.groupId, _ -> new ArrayList<>()).add(watch);
      }
    }
    watchesByGroupId.forEach((groupId, polled) -> {
      if (polledGroupIds.add(groupId)) {
        pollMarkers(groupId, table.getRecord(groupId), polled, 0);
      }
    });
  }

  /** Polls the watches from {@code startIndex}, with one call in flight. */
  private void pollMarkers(int groupId, EpochRecord record, List<Watch> polled, int startIndex) {
    if (startIndex == polled.size()) {
      polledGroupIds.remove(groupId);
      return;
    }
    List<Watch> sent =
        polled.subList(startIndex, Math.min(polled.size(), startIndex + MAX_CALL_WATCH_COUNT));
    int[] hashes = new int[sent.size() * WitnessRpc.ValidateRequest.HASHES_PER_READ];
    int hashCount = 0;
    for (Watch watch : sent) {
      hashes[hashCount++] = watch.prefixHash;
      hashes[hashCount++] = watch.prefixHash;
      hashes[hashCount++] = watch.bucketHash;
    }
    Futures.onComplete(
        calls.callInEpoch(
            groupId,
            record.epoch(),
            record.witness().node(),
            WitnessRpc.WATCH_MARKERS,
            new WitnessRpc.ValidateRequest(groupId, record.epoch(), hashes),
            calls.getValidationTimeoutMillis()),
        response -> {
          compareMarkers(groupId, sent, response);
          pollMarkers(groupId, record, polled, startIndex + sent.size());
        },
        _ -> {
          polledGroupIds.remove(groupId);
          calls.getDirectory().requestRefresh(groupId);
        });
  }

  /** A marker may be that of a pending write, so a baseline is never above an applied version. */
  private void compareMarkers(int groupId, List<Watch> sent, WitnessRpc.ValidateResponse response) {
    appliedVersions.put(groupId, response.appliedVersion());
    long nowMillis = calls.getScheduler().getMillis();
    for (int index = 0; index < sent.size(); index++) {
      Watch watch = sent.get(index);
      if (watch.version == 0
          || Math.max(response.markers()[index], response.floor()) > watch.version) {
        endWatch(watch);
      } else {
        watch.version = Math.max(watch.version, response.appliedVersion());
        watch.lastAnswerMillis = nowMillis;
      }
    }
  }

  private void endWatch(Watch watch) {
    if (remainingEndCount > 0 && watches.remove(watch)) {
      remainingEndCount--;
      watch.listener.onWatchEnded();
    }
  }
}
