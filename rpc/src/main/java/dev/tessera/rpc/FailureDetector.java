package dev.tessera.rpc;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Tells which peers do not respond to this process. A suspicion may be wrong, so no safety rule
 * depends on it. Thread-safe. The methods for one address are cheap enough for each request.
 */
public interface FailureDetector {
  /** Suspects nobody. */
  FailureDetector NONE = _ -> false;

  /** The value of {@link #getCallTimeoutMillis} unless this process is starved of CPU time. */
  long MIN_CALL_TIMEOUT_MILLIS = 500;

  /** Returns whether {@code address} is suspected. An unknown peer is not. Sends nothing. */
  boolean isSuspected(String address);

  /**
   * Returns the time to add to any timeout that replaces a leader or a witness. It is 0 unless this
   * process has recently waited for a CPU, as its peers then probably do too.
   */
  default long getStarvationMarginMillis() {
    return 0;
  }

  /** Returns the timeout of a call that needs no disk, for a peer that is not suspected. */
  default long getCallTimeoutMillis() {
    return MIN_CALL_TIMEOUT_MILLIS + getStarvationMarginMillis();
  }

  /**
   * Returns the suspected addresses that have been silent for {@code minSilenceMillis}, in
   * ascending order. Visits every known peer.
   */
  default List<String> listSuspectedAddresses(long minSilenceMillis) {
    return List.of();
  }

  /** Monitors {@code address} for the next second, even if no call to it is pending. */
  default void watchPeer(String address) {}

  /** Sends heartbeats to {@code address} until it responds once. */
  default void probePeer(String address) {}

  /** Names the zones, so that the loss of one makes all of its members suspected at once. */
  default void setZones(List<ZoneMember> members) {}

  /**
   * Probes all members of the zone of {@code address}, if that peer is silent, and a sample shows
   * that most of the zone has failed but not all. Its callers would otherwise try them one by one.
   */
  default void probeZone(String address) {}

  /** Passes to {@code listener} each address that becomes suspected, or ceases to be. */
  default Subscription addListener(Executor executor, Consumer<String> listener) {
    return () -> {};
  }

  /** {@code isLive} is false if the node is known to be down. */
  record ZoneMember(String address, String zone, boolean isLive) {}

  /** The registration of a listener. */
  interface Subscription {
    /** Removes the listener. A notification that its executor has already queued still runs. */
    void cancel();
  }
}
