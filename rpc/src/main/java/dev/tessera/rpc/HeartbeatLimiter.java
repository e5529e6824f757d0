package dev.tessera.rpc;

import static dev.tessera.rpc.HeartbeatDetector.TICK_MILLIS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A token bucket for the heartbeats to all suspected peers of a process, each of which may cost a
 * connection attempt (journal/outages-at-scale.md). Confined to the detector's scheduler.
 *
 * <p>Heartbeats alternate between the peer with the shortest silence, so that a lost zone does not
 * prolong another outage, and a cycle over all peers. The cycle is in hash order, so it reaches any
 * large set of peers within a few steps.
 */
final class HeartbeatLimiter {
  /** One zone of a small cluster: a storage node, a coordinator, a witness and a gateway. */
  private static final int MAX_UNLIMITED_PEER_COUNT = 4;

  private static final int MAX_TOKEN_COUNT = 10;
  private static final double MIN_TOKENS_PER_SECOND = 5;

  /**
   * With many suspected peers, the rate rises so that a cycle takes this long, up to one per tick.
   */
  private static final double CYCLE_SECONDS = 10;

  private record Candidate(long hash, long silenceMillis, Runnable sendHeartbeat) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private double tokenCount = MAX_TOKEN_COUNT;
  private boolean selectsShortestSilence;
  private long nextHash;

  /** Registers a suspected peer whose heartbeat is due, for the current tick only. */
  void addCandidate(String address, long silenceMillis, Runnable sendHeartbeat) {
    long hash = new SplittableRandom(address.hashCode()).nextLong();
    candidates.add(new Candidate(hash, silenceMillis, sendHeartbeat));
  }

  /** Called when a suspected peer has responded, because others have probably returned with it. */
  void refillTokens() {
    tokenCount = MAX_TOKEN_COUNT;
  }

  /** Sends at most one heartbeat. */
  void runTick(long suspectedPeerCount) {
    if (suspectedPeerCount <= MAX_UNLIMITED_PEER_COUNT) {
      refillTokens();
    }
    double tokensPerSecond =
        Math.max(MIN_TOKENS_PER_SECOND, 2 * suspectedPeerCount / CYCLE_SECONDS);
    tokenCount = Math.min(tokenCount + tokensPerSecond * TICK_MILLIS / 1_000, MAX_TOKEN_COUNT);
    if (tokenCount >= 1 && !candidates.isEmpty()) {
      tokenCount--;
      selectCandidate().sendHeartbeat().run();
    }
    candidates.clear();
  }

  private Candidate selectCandidate() {
    Comparator<Candidate> cycleOrder =
        Comparator.comparing(candidate -> candidate.hash() - nextHash, Long::compareUnsigned);
    selectsShortestSilence = !selectsShortestSilence;
    if (selectsShortestSilence) {
      return Collections.min(
          candidates, Comparator.comparingLong(Candidate::silenceMillis).thenComparing(cycleOrder));
    }
    Candidate selected = Collections.min(candidates, cycleOrder);
    nextHash = selected.hash() + 1;
    return selected;
  }
}
