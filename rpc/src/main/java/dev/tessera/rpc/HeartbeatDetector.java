package dev.tessera.rpc;

import dev.tessera.rpc.RpcException.Code;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector of a process (journal/failure-detector.md).
 *
 * <p>Every response to a {@linkplain #monitorClient monitored client} shows that its peer is alive.
 * A peer gets heartbeats only while it is silent although it has a pending call, is watched, or is
 * suspected. It is suspected when a heartbeat's connection fails, or after a timeout of silence.
 *
 * <p>Silence is counted in ticks, so a pause of this process adds at most one tick. The timeout
 * grows with the recent delays of the peer and of this process, so a starved machine does not flap.
 * A {@link ZoneMonitor} suspects all peers of a lost zone together.
 */
public final class HeartbeatDetector implements FailureDetector {
  /** The transport responds to this method without a handler. */
  public static final RpcMethod<Empty, Empty> HEARTBEAT =
      RpcMethod.of(0, "rpc.heartbeat", Empty.class, Empty.class);

  static final long TICK_MILLIS = 25;
  static final long MIN_TIMEOUT_MILLIS = 100;

  /** A longer delay is an outage, which predicts no further delays. */
  static final long MAX_TIMEOUT_MILLIS = 1_000;

  /** A peer that nobody has called or asked about for this long is forgotten. */
  static final long RETENTION_MILLIS = 600_000;

  private static final long NEVER = -1;
  private static final long WATCH_MILLIS = 1_000;
  private static final int TIMEOUT_TO_DELAY_RATIO = 2;

  /** Halves a recorded delay in 10 s. */
  private static final double DELAY_DECAY_PER_TICK = Math.pow(0.5, TICK_MILLIS / 10_000.0);

  /** The weight of one tick in the mean lateness of ticks: a time constant of 5 s. */
  private static final double LATENESS_SMOOTHING = TICK_MILLIS / 5_000.0;

  /** A higher mean lateness shows that threads wait for cores, which prolongs every pause. */
  private static final double NORMAL_LATENESS_MILLIS = 0.5;

  private static final int TIMEOUT_TO_LATENESS_RATIO = 200;

  /** A call waits for more threads than a heartbeat does. */
  private static final int MARGIN_TO_STARVATION_RATIO = 2;

  /** A starved cluster must still fail over within 5 s. */
  private static final double MAX_STARVATION_MILLIS = 2_000;

  private static final int SILENCE_TO_HEARTBEAT_PERIOD_RATIO = 4;
  private static final long MAX_HEARTBEAT_PERIOD_MILLIS = 250;

  /** The longest pause between the checks of a peer that is alive and has only old calls. */
  private static final long MAX_RECHECK_MILLIS = 400;

  /** Calls with this period reveal the return of a suspected peer for which nobody waits. */
  private static final long MAX_CALL_PERIOD_MILLIS = 1_200;

  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatDetector.class);

  private final Scheduler scheduler;
  private final RpcClient heartbeatClient;
  private final Map<String, PeerState> peers = new ConcurrentHashMap<>();
  private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();
  private final HeartbeatLimiter limiter = new HeartbeatLimiter();
  private final ZoneMonitor zones;

  /** Advances by {@link #TICK_MILLIS} per tick, however late the tick is. */
  private volatile long tickClockMillis;

  /** What the delays of this process add to every peer's timeout. */
  private volatile double starvationMillis;

  private long lastTickMillis;
  private double localDelayMillis;
  private double meanLatenessMillis;

  /** {@code heartbeatClient} belongs to {@code scheduler}, which should have little other work. */
  public HeartbeatDetector(Scheduler scheduler, RpcClient heartbeatClient) {
    this(scheduler, heartbeatClient, 0);
  }

  /** Processes with different values of {@code seed} sample different members of a zone. */
  public HeartbeatDetector(Scheduler scheduler, RpcClient heartbeatClient, long seed) {
    this.zones = new ZoneMonitor(new ZonePeers(), seed);
    this.scheduler = scheduler;
    this.heartbeatClient = heartbeatClient;
  }

  public void start() {
    lastTickMillis = scheduler.getMillis();
    scheduler.scheduleRepeating(TICK_MILLIS, this::runTick);
  }

  /** Returns a client that sends through {@code client} and reports the outcomes here. */
  public RpcClient monitorClient(RpcClient client) {
    return new RpcClient() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
        CompletableFuture<R> result = client.call(address, method, request, timeoutMillis);
        getPeer(address).trackCall(result);
        return result;
      }

      @Override
      public FailureDetector getFailureDetector() {
        return HeartbeatDetector.this;
      }
    };
  }

  @Override
  public boolean isSuspected(String address) {
    PeerState peer = peers.get(address);
    if (peer == null || !peer.isSuspected) {
      return zones.isSuspected(address);
    }
    peer.recordUse();
    peer.lastQueryMillis = tickClockMillis;
    return true;
  }

  @Override
  public long getStarvationMarginMillis() {
    return Math.round(MARGIN_TO_STARVATION_RATIO * starvationMillis);
  }

  @Override
  public List<String> listSuspectedAddresses(long minSilenceMillis) {
    return peers.values().stream()
        .filter(peer -> peer.isSuspected && peer.silenceMillis >= minSilenceMillis)
        .map(peer -> peer.address)
        .sorted()
        .toList();
  }

  @Override
  public void watchPeer(String address) {
    getPeer(address).watchDeadlineMillis = tickClockMillis + WATCH_MILLIS;
  }

  @Override
  public void probePeer(String address) {
    PeerState peer = getPeer(address);
    if (!peer.isSuspected && !zones.isSuspected(address) && !peer.isProbed.getAndSet(true)) {
      scheduler.execute(peer::sendHeartbeat);
    }
  }

  @Override
  public void setZones(List<ZoneMember> members) {
    scheduler.execute(() -> zones.setZones(members));
  }

  @Override
  public void probeZone(String address) {
    PeerState peer = peers.get(address);
    if (peer != null && (peer.isSuspected || peer.silenceMillis >= MIN_TIMEOUT_MILLIS)) {
      scheduler.execute(() -> zones.sampleZone(address));
    }
  }

  @Override
  public Subscription addListener(Executor executor, Consumer<String> listener) {
    Consumer<String> dispatcher = address -> executor.execute(() -> listener.accept(address));
    listeners.add(dispatcher);
    return () -> listeners.remove(dispatcher);
  }

  private PeerState getPeer(String address) {
    PeerState peer = peers.get(address);
    if (peer == null) {
      peer = peers.computeIfAbsent(address, PeerState::new);
    }
    peer.recordUse();
    return peer;
  }

  private void runTick() {
    long nowMillis = scheduler.getMillis();
    long latenessMillis = nowMillis - lastTickMillis - TICK_MILLIS;
    localDelayMillis = updateDelay(localDelayMillis, latenessMillis);
    meanLatenessMillis +=
        LATENESS_SMOOTHING * (Math.min(latenessMillis, TICK_MILLIS) - meanLatenessMillis);
    starvationMillis =
        Math.clamp(
            Math.max(
                TIMEOUT_TO_LATENESS_RATIO * (meanLatenessMillis - NORMAL_LATENESS_MILLIS),
                TIMEOUT_TO_DELAY_RATIO * localDelayMillis - MIN_TIMEOUT_MILLIS),
            0,
            MAX_STARVATION_MILLIS);
    lastTickMillis = nowMillis;
    long previousMillis = tickClockMillis;
    tickClockMillis = previousMillis + TICK_MILLIS;
    peers.values().forEach(PeerState::runTick);
    zones.runTick();
    limiter.runTick(peers.values().stream().filter(peer -> peer.isSuspected).count());
  }

  /** Returns the decaying maximum of the samples. */
  private static double updateDelay(double delayMillis, long sampleMillis) {
    return Math.max(
        delayMillis * DELAY_DECAY_PER_TICK,
        sampleMillis < MAX_TIMEOUT_MILLIS
            ? Math.min((double) sampleMillis, (double) MAX_TIMEOUT_MILLIS / TIMEOUT_TO_DELAY_RATIO)
            : 0);
  }

  private CompletableFuture<?> callHeartbeat(String address) {
    return heartbeatClient.call(
        address, HEARTBEAT, Empty.INSTANCE, MAX_TIMEOUT_MILLIS + getStarvationMarginMillis());
  }

  private void notifyListeners(String address) {
    listeners.forEach(listener -> listener.accept(address));
  }

  private final class ZonePeers implements ZoneMonitor.Peers {
    @Override
    public CompletableFuture<?> sendHeartbeat(String address) {
      return callHeartbeat(address);
    }

    @Override
    public double getAdaptiveTimeoutMillis(String address) {
      PeerState peer = peers.get(address);
      return peer == null ? Double.POSITIVE_INFINITY : TIMEOUT_TO_DELAY_RATIO * peer.delayMillis;
    }

    @Override
    public void probePeer(String address) {
      HeartbeatDetector.this.probePeer(address);
    }

    @Override
    public void onSuspicionChanged(String address) {
      PeerState peer = peers.get(address);
      if (peer != null && !peer.isSuspected) {
        notifyListeners(address);
      }
    }
  }

  /** Times are on the tick clock. Plain fields are confined to the scheduler. */
  private final class PeerState {
    private final String address;
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final AtomicBoolean hasResponded = new AtomicBoolean();
    private final AtomicBoolean isProbed = new AtomicBoolean();
    private volatile boolean isSuspected;
    private volatile long lastUseMillis = tickClockMillis;
    private volatile long watchDeadlineMillis;
    private volatile long lastCallMillis = -RETENTION_MILLIS;
    private volatile long lastQueryMillis = -RETENTION_MILLIS;
    private long lastResponseMillis = NEVER;
    private volatile long silenceMillis;
    private long nextHeartbeatMillis;
    private double delayMillis;

    /** Whether a connection failed during the current silence, which is then no delay sample. */
    private boolean wasDisconnected;

    PeerState(String address) {
      this.address = address;
    }

    void recordUse() {
      long nowMillis = tickClockMillis;
      if (lastUseMillis != nowMillis) {
        lastUseMillis = nowMillis;
      }
    }

    void trackCall(CompletableFuture<?> result) {
      long nowMillis = tickClockMillis;
      if (lastCallMillis != nowMillis) {
        lastCallMillis = nowMillis;
      }
      pendingCallCount.incrementAndGet();
      Futures.onComplete(
          result,
          _ -> {
            pendingCallCount.decrementAndGet();
            hasResponded.set(true);
          },
          failure -> {
            pendingCallCount.decrementAndGet();
            // A relay passes on the code of its own call, so only a heartbeat is conclusive.
            if (RpcException.hasCode(failure, Code.DISCONNECTED)
                || RpcException.hasCode(failure, Code.TIMEOUT)) {
              probePeer(address);
            }
          });
    }

    void runTick() {
      boolean isAlive = hasResponded.getAndSet(false);
      boolean hasSample = isAlive && lastResponseMillis != NEVER && !wasDisconnected;
      delayMillis = updateDelay(delayMillis, hasSample ? silenceMillis : 0);
      if (tickClockMillis - lastUseMillis > RETENTION_MILLIS) {
        peers.remove(address);
        setSuspected(false);
      } else if (isAlive) {
        if (isSuspected) {
          limiter.refillTokens();
        }
        zones.recordResponse(address);
        setSuspected(false);
        lastResponseMillis = tickClockMillis;
        wasDisconnected = false;
        silenceMillis = 0;
        nextHeartbeatMillis = 0;
      } else if (isResponseExpected()) {
        long previousMillis = silenceMillis;
        silenceMillis = previousMillis + TICK_MILLIS;
        if (!isSuspected && silenceMillis > TICK_MILLIS) {
          zones.recordSilence(address, /* isRefused= */ false);
        }
        if (silenceMillis >= getTimeoutMillis() || zones.isSuspected(address)) {
          setSuspected(true);
        }
        // A call that is pending at one tick may have only just started.
        if (tickClockMillis >= nextHeartbeatMillis
            && (isWatched() || silenceMillis > TICK_MILLIS)) {
          if (!isSuspected) {
            sendHeartbeat();
          } else if (!isCheckedByCalls()) {
            limiter.addCandidate(address, silenceMillis, this::sendHeartbeat);
          }
        }
      }
    }

    private boolean isResponseExpected() {
      return silenceMillis > 0
          || isSuspected
          || isProbed.get()
          || (pendingCallCount.get() > 0 && isRecheckDue())
          || isWatched();
    }

    /**
     * A peer that has responded since its newest call is checked again when that call is twice as
     * old, so the heartbeats for a slow call do not grow in proportion to its latency.
     */
    private boolean isRecheckDue() {
      return tickClockMillis - lastResponseMillis
          >= Math.min(lastResponseMillis - lastCallMillis, MAX_RECHECK_MILLIS);
    }

    private boolean isCheckedByCalls() {
      return tickClockMillis - lastCallMillis <= MAX_CALL_PERIOD_MILLIS
          && tickClockMillis - lastQueryMillis > WATCH_MILLIS
          && !isWatched();
    }

    private boolean isWatched() {
      return tickClockMillis <= watchDeadlineMillis;
    }

    /**
     * The first response also needs a handshake, possibly between two cold processes. So does the
     * first after the return of the peer's zone.
     */
    private double getTimeoutMillis() {
      double peerTimeoutMillis =
          lastResponseMillis == NEVER || zones.hasReturnedAfter(address, lastResponseMillis)
              ? (double) MAX_TIMEOUT_MILLIS
              : Math.min((double) MAX_TIMEOUT_MILLIS, TIMEOUT_TO_DELAY_RATIO * delayMillis);
      return Math.max(peerTimeoutMillis, MIN_TIMEOUT_MILLIS + starvationMillis);
    }

    void sendHeartbeat() {
      long sendMillis = tickClockMillis;
      nextHeartbeatMillis =
          tickClockMillis
              + Math.min(
                  silenceMillis / SILENCE_TO_HEARTBEAT_PERIOD_RATIO, MAX_HEARTBEAT_PERIOD_MILLIS);
      Futures.onComplete(
          callHeartbeat(address),
          _ -> {
            isProbed.set(false);
            hasResponded.set(true);
          },
          failure -> {
            isProbed.set(false);
            // After a partition, the transport closes a connection although others work again.
            boolean hasLaterResponse = lastResponseMillis > sendMillis + TICK_MILLIS;
            if (RpcException.hasCode(failure, Code.DISCONNECTED) && !hasLaterResponse) {
              hasResponded.set(false);
              wasDisconnected = true;
              if (!isSuspected) {
                zones.recordSilence(address, /* isRefused= */ true);
              }
              setSuspected(true);
            }
          });
    }

    private void setSuspected(boolean suspected) {
      if (suspected != isSuspected) {
        isSuspected = suspected;
        notifyListeners(address);
        LOG.info(
            "Peer address={} has suspected={} after silenceMillis={}, disconnected={}, meanTickLatenessMicros={}",
            address,
            suspected,
            silenceMillis,
            wasDisconnected,
            Math.round(1_000 * meanLatenessMillis));
      }
    }
  }
}
