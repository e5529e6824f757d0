package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.WriteResult;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The storage nodes on which one event loop's writes have failed. They are probed until they
 * recover, so that no client request is spent on finding out. Confined to one scheduler.
 */
final class NodeHealth {
  /** From the best to the worst target for a write. */
  enum State {
    HEALTHY,
    /** Probes are fast, but the node's backoff has not expired. */
    RECOVERING,
    SLOW,
    DOWN,
    FULL
  }

  private static final long PROBE_INTERVAL_MILLIS = 200;
  private static final long PROBE_TIMEOUT_MILLIS = 3_000;
  private static final long FAST_PROBE_MILLIS = 200;

  /**
   * A throttled disk passes probes and then fails under load, so each repeatedFailure doubles this.
   */
  private static final long MIN_BACKOFF_MILLIS = 500;

  private static final long MAX_BACKOFF_MILLIS = 16_000;
  private static final long REPEATED_FAILURE_WINDOW_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

  private final Scheduler scheduler;
  private final RpcClient client;
  private final VolumeDirectory directory;
  private final ZoneHealth zones;
  private final Map<Integer, Suspect> suspects = new HashMap<>();
  private long changeCount;

  NodeHealth(
      Scheduler scheduler, RpcClient client, VolumeDirectory directory, RandomGenerator random) {
    this.zones = new ZoneHealth(scheduler, client, directory, random);
    this.scheduler = scheduler;
    this.client = client;
    this.directory = directory;
  }

  State getState(NodeRef node) {
    Suspect suspect = suspects.isEmpty() ? null : suspects.get(node.id());
    State state = suspect == null ? State.HEALTHY : suspect.state;
    // Not DOWN: a sample is no proof, so such a node is still tried if no two others are healthy.
    return state == State.HEALTHY && zones.isAvoided(node) ? State.SLOW : state;
  }

  /** Returns whether {@code node} is left out of writes, and so may lack recent blobs. */
  boolean isLagging(NodeRef node) {
    State state = getState(node);
    return state != State.HEALTHY && state != State.FULL;
  }

  /** Returns a number that rises whenever a node's state changes. */
  long getChangeCount() {
    return changeCount + zones.getChangeCount();
  }

  /** Records that a write found {@code node} in {@code state}, and starts probing it. */
  void reportFailure(NodeRef node, State state) {
    Suspect suspect = suspects.computeIfAbsent(node.id(), Suspect::new);
    if (suspect.state == State.HEALTHY) {
      LOG.warn("Avoiding storage node={} for blob writes: state={}", node, state);
      boolean repeatedFailure = scheduler.getMillis() < suspect.repeatedFailureDeadlineMillis;
      suspect.backoffMillis =
          state != State.SLOW
              ? 0
              : Math.clamp(
                  repeatedFailure ? 2 * suspect.backoffMillis : 0,
                  MIN_BACKOFF_MILLIS,
                  MAX_BACKOFF_MILLIS);
      suspect.backoffDeadlineMillis = scheduler.getMillis() + suspect.backoffMillis;
      suspect.scheduleProbe();
      if (state != State.FULL) {
        zones.checkZone(node);
      }
    }
    suspect.setState(state);
  }

  private final class Suspect {
    private final int nodeId;
    private State state = State.HEALTHY;
    private long backoffMillis;
    private long backoffDeadlineMillis;
    private long repeatedFailureDeadlineMillis = Long.MIN_VALUE;

    Suspect(int nodeId) {
      this.nodeId = nodeId;
    }

    void setState(State newState) {
      if (newState != state) {
        state = newState;
        changeCount++;
      }
    }

    void scheduleProbe() {
      scheduler.schedule(PROBE_INTERVAL_MILLIS, this::sendProbe);
    }

    private void sendProbe() {
      NodeRef node = directory.findReplica(nodeId);
      if (node == null) {
        suspects.remove(nodeId);
        return;
      }
      long startMillis = scheduler.getMillis();
      Futures.onComplete(
          client.call(node.address(), BlobRpc.PROBE_DISK, node, PROBE_TIMEOUT_MILLIS),
          result -> finishProbe(classifyProbe(result, startMillis)),
          failure ->
              finishProbe(
                  RpcException.hasCode(failure, RpcException.Code.OVERLOADED)
                      ? State.SLOW
                      : State.DOWN));
    }

    private State classifyProbe(WriteResult result, long startMillis) {
      long nowMillis = scheduler.getMillis();
      if (result.status() == WriteStatus.DISK_FULL) {
        return State.FULL;
      }
      if (nowMillis - startMillis > FAST_PROBE_MILLIS) {
        return State.SLOW;
      }
      return nowMillis < backoffDeadlineMillis ? State.RECOVERING : State.HEALTHY;
    }

    private void finishProbe(State newState) {
      setState(newState);
      if (newState == State.HEALTHY) {
        LOG.info("Storage nodeId={} accepts blob writes again", nodeId);
        repeatedFailureDeadlineMillis = scheduler.getMillis() + REPEATED_FAILURE_WINDOW_MILLIS;
      } else {
        scheduleProbe();
      }
    }
  }
}
