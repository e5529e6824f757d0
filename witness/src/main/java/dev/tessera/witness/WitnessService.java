package dev.tessera.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceRequest;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceResponse;
import dev.tessera.protocol.witness.WitnessRpc.GrantRequest;
import dev.tessera.protocol.witness.WitnessRpc.GroupMarkers;
import dev.tessera.protocol.witness.WitnessRpc.GroupRequests;
import dev.tessera.protocol.witness.WitnessRpc.MarkerResult;
import dev.tessera.protocol.witness.WitnessRpc.PrepareRequest;
import dev.tessera.protocol.witness.WitnessRpc.PrepareResponse;
import dev.tessera.protocol.witness.WitnessRpc.StandbyState;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailFastClient;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hosts the witness shards of any number of groups, on one scheduler. It runs in witness processes,
 * and in storage nodes for the time in which no witness process is alive.
 */
public final class WitnessService {
  /** 32 MiB for each shard, and 2 MiB of checksums. */
  public static final int DEFAULT_SLOT_COUNT = 1 << 22;

  /** Slots and checksums, each rounded up to the collector's regions, and room to collect. */
  private static final long HEAP_BYTES_PER_TABLE = 44 << 20;

  /** 256 KiB, for a shard beyond the memory limit. Collisions cost only refills. */
  private static final int SMALL_SLOT_COUNT = 1 << 15;

  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessService.class);

  /** How long a fresh shard holds validations while its floor falls. */
  private static final long MAX_REPLAY_HOLD_MILLIS = 150;

  /** A shard without advances for this long has moved elsewhere, and its table is freed. */
  private static final long SHARD_IDLE_TIMEOUT_MILLIS = 30_000;

  /** A standby table without requests for this long is freed. */
  private static final long STANDBY_IDLE_TIMEOUT_MILLIS = 5_000;

  /**
   * The least time between new standby tables. It bounds the replay work beside validations, and
   * spreads the groups over witnesses that start at about the same time.
   */
  private static final long STANDBY_INTERVAL_MILLIS = 250;

  private static final long EXPIRY_PERIOD_MILLIS = 100;

  private final WitnessIdentity identity;
  private final int slotCount;
  private final long maxTableCount;
  private final Scheduler scheduler;
  private final RpcClient rpc;
  private final TableAllocator tables;
  private final ConfirmationRounds rounds;
  private final Counter validations;
  private final Counter corruptions;
  private final Map<Integer, WitnessShard> shards = new HashMap<>();
  private final Map<Integer, StandbyTable> standbys = new HashMap<>();
  private long nextStandbyMillis = Long.MIN_VALUE;

  /** Outlives the shards, so that a repeated grant never creates a table that lacks advances. */
  private final Map<Integer, Integer> grantedEpochs = new HashMap<>();

  /**
   * Creates a witness without shards.
   *
   * @param slotCount the slots of each shard, a power of two
   * @param tableBytes the memory for the slots of all shards and standbys
   * @param rpc a client on {@code scheduler}
   */
  public WitnessService(
      NodeRef self,
      int slotCount,
      long tableBytes,
      Scheduler scheduler,
      RpcClient rpc,
      Executor allocationExecutor,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.identity = new WitnessIdentity(self, random.nextLong());
    this.slotCount = slotCount;
    this.tables = new TableAllocator(slotCount, allocationExecutor);
    this.maxTableCount = tableBytes / Long.BYTES / slotCount;
    this.scheduler = scheduler;
    this.rpc = FailFastClient.wrapClient(scheduler, rpc);
    this.rounds = new ConfirmationRounds(scheduler, rpc);
    this.validations = metrics.counter("tessera.witness.validations");
    this.corruptions = metrics.counter("tessera.witness.corruptions");
    metrics.gaugeMapSize("tessera.witness.shards", List.of(), shards);
    metrics.gaugeMapSize("tessera.witness.standbys", List.of(), standbys);
  }

  /**
   * Returns the {@code tableBytes} with which the tables of {@link #DEFAULT_SLOT_COUNT} slots fit
   * {@code heapBytes}, together with the spare one of the {@link TableAllocator}.
   */
  public static long computeTableBytes(long heapBytes) {
    return Math.max(0, heapBytes / HEAP_BYTES_PER_TABLE - 1) * DEFAULT_SLOT_COUNT * Long.BYTES;
  }

  public void start(RpcServer server) {
    server.register(WitnessRpc.IDENTIFY, request -> completedFuture(identity));
    server.register(
        WitnessRpc.PREPARE,
        scheduler,
        request -> completedFuture(new PrepareResponse(identity.node(), prepareStandby(request))));
    server.register(WitnessRpc.GRANT, scheduler, request -> completedFuture(grantShard(request)));
    server.register(
        WitnessRpc.ADVANCE, scheduler, request -> completedFuture(advanceShard(request)));
    server.register(WitnessRpc.VALIDATE, scheduler, this::validateReads);
    server.register(WitnessRpc.READ_MARKERS, scheduler, this::readMarkers);
    server.register(
        WitnessRpc.WATCH_MARKERS,
        scheduler,
        request -> getShard(request.groupId(), request.epoch()).watchMarkers(request.hashes()));
    server.register(
        WitnessRpc.READ_GROUP_MARKERS,
        scheduler,
        request -> completedFuture(readGroupMarkers(request)));
    scheduler.scheduleRepeating(EXPIRY_PERIOD_MILLIS, this::expireState);
  }

  private StandbyState prepareStandby(PrepareRequest request) {
    int groupId = request.groupId();
    if (request.record().witness().equals(identity)
        || request.record().epoch() <= grantedEpochs.getOrDefault(groupId, 0)) {
      return StandbyState.REJECTED;
    }
    // A later epoch has another witness. The old table is not reused, because it may be corrupt.
    WitnessShard ended = shards.remove(groupId);
    if (ended != null) {
      closeShard(ended);
    }
    long nowMillis = scheduler.getMillis();
    StandbyTable standby = standbys.get(groupId);
    if (standby == null) {
      // Only a group without a witness process takes the memory of another group's standby.
      boolean hasStandIn = request.record().witness().node().equals(request.record().leader());
      if (nowMillis < nextStandbyMillis || !(hasFreeTable() || (hasStandIn && evictStandby()))) {
        return StandbyState.REJECTED;
      }
      nextStandbyMillis = nowMillis + STANDBY_INTERVAL_MILLIS;
      standby = new StandbyTable(this::deferTask, rpc, groupId, tables.takeTable());
      standbys.put(groupId, standby);
    }
    standby.followLog(request.record(), request.version(), nowMillis);
    return standby.isReady() && request.record().canReachMajority(rpc.getFailureDetector())
        ? StandbyState.READY
        : StandbyState.LOADING;
  }

  private Empty grantShard(GrantRequest request) {
    int groupId = request.groupId();
    EpochRecord record = request.record();
    if (!record.witness().equals(identity)
        || record.epoch() <= grantedEpochs.getOrDefault(groupId, 0)) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "The grant of groupId="
              + groupId
              + " epoch="
              + record.epoch()
              + " is old or names another witness");
    }
    grantedEpochs.put(groupId, record.epoch());
    WitnessShard previous = shards.get(groupId);
    // Only the witness of the preceding epoch has seen every write up to this epoch's Open.
    boolean keepsTable =
        previous != null
            && previous.getEpoch() == record.epoch() - 1
            && !request.discardTable()
            && !previous.isCorrupt();
    if (previous != null && keepsTable) {
      shards.put(groupId, previous.continueInNextEpoch(groupId, record, scheduler.getMillis()));
    } else {
      if (previous != null) {
        shards.remove(groupId);
        closeShard(previous);
      }
      shards.put(groupId, createShard(groupId, record, request.discardTable()));
    }
    LOGGER.info("Granted groupId={} epoch={} keepsTable={}", groupId, record.epoch(), keepsTable);
    return Empty.INSTANCE;
  }

  private WitnessShard createShard(int groupId, EpochRecord record, boolean discardsStandby) {
    StandbyTable standby = standbys.remove(groupId);
    if (standby == null || discardsStandby) {
      boolean fits = hasFreeTable() || evictStandby();
      if (!fits) {
        LOGGER.warn(
            "groupId={} gets a small table, which lowers the cache hit rate, because the heap holds only tableCount={}. Raise -Xmx, or add witnesses.",
            groupId,
            maxTableCount);
      }
      standby =
          new StandbyTable(
              this::deferTask,
              rpc,
              groupId,
              fits
                  ? tables.takeTable()
                  : TableAllocator.createEmptyTable(Math.min(slotCount, SMALL_SLOT_COUNT)));
    }
    CompletableFuture<Empty> warm = new CompletableFuture<>();
    Runnable releaseValidations = () -> warm.complete(Empty.INSTANCE);
    scheduler.schedule(MAX_REPLAY_HOLD_MILLIS, releaseValidations);
    MarkerTable table = standby.promoteTable(record, releaseValidations);
    return new WitnessShard(groupId, record, table, warm, scheduler.getMillis());
  }

  /** A timer, unlike a task, runs only after the loop has read its sockets again. */
  private void deferTask(Runnable task) {
    scheduler.schedule(0, task);
  }

  private void closeShard(WitnessShard shard) {
    shard.close();
    if (shard.isCorrupt()) {
      corruptions.increment();
      LOGGER.error(
          "Discarded a marker table of epoch={} with a wrong checksum. Test this machine's memory.",
          shard.getEpoch());
    }
  }

  private boolean hasFreeTable() {
    return shards.size() + standbys.size() < maxTableCount;
  }

  /** Returns whether there was a standby table to free. */
  private boolean evictStandby() {
    return !standbys.isEmpty() && standbys.remove(Collections.min(standbys.keySet())) != null;
  }

  private AdvanceResponse advanceShard(AdvanceRequest request) {
    return getShard(request.groupId(), Versions.getEpoch(request.version()))
        .advanceMarkers(request, scheduler.getMillis(), rpc.getFailureDetector());
  }

  private CompletableFuture<ValidateResponse> validateReads(ValidateRequest request) {
    WitnessShard shard = getShard(request.groupId(), request.epoch());
    return Futures.compose(
        readMarkers(request), response -> shard.confirmEpoch(rounds).thenApply(_ -> response));
  }

  private CompletableFuture<ValidateResponse> readMarkers(ValidateRequest request) {
    WitnessShard shard = getShard(request.groupId(), request.epoch());
    int readCount = request.hashes().length / ValidateRequest.HASHES_PER_READ;
    validations.increment(readCount);
    return shard.readMarkers(request.hashes());
  }

  /** Neither a cold shard nor a failed one delays the other groups. */
  private GroupMarkers readGroupMarkers(GroupRequests groupRequests) {
    List<MarkerResult> results = new ArrayList<>(groupRequests.requests().size());
    for (ValidateRequest request : groupRequests.requests()) {
      try {
        boolean isWarm = getShard(request.groupId(), request.epoch()).isWarm();
        results.add(new MarkerResult(isWarm ? readMarkers(request).resultNow() : null));
      } catch (RpcException _) {
        results.add(new MarkerResult(null));
      }
    }
    return new GroupMarkers(results);
  }

  private WitnessShard getShard(int groupId, int epoch) {
    WitnessShard shard = shards.get(groupId);
    if (shard == null || shard.getEpoch() != epoch) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "This witness does not hold groupId=" + groupId + " epoch=" + epoch);
    }
    return shard;
  }

  private void expireState() {
    long nowMillis = scheduler.getMillis();
    standbys
        .values()
        .removeIf(
            standby -> nowMillis - standby.getLastRequestMillis() > STANDBY_IDLE_TIMEOUT_MILLIS);
    for (Iterator<WitnessShard> iterator = shards.values().iterator(); iterator.hasNext(); ) {
      WitnessShard shard = iterator.next();
      shard.expireValidations(nowMillis - rpc.getFailureDetector().getCallTimeoutMillis());
      if (shard.isCorrupt()
          || nowMillis - shard.getLastAdvanceMillis() > SHARD_IDLE_TIMEOUT_MILLIS) {
        closeShard(shard);
        iterator.remove();
      }
    }
  }
}
