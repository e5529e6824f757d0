package dev.tessera.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.tessera.rpc.Scheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Sends the responses of heavy users a few at a time, and lets the event loop poll its sockets in
 * between. A client sends its next request after a response, so this also spaces out the work that
 * precedes a response, such as the signature check of a denied request. The loop never idles while
 * a response waits.
 */
final class ResponseQueues {
  /** What heavy users may send in one iteration of the loop: about 0.3 ms of work. */
  static final int QUANTUM_COST = 8;

  /**
   * Bounds the memory of the waiting responses to about 64 MiB: further ones do not wait. Those
   * with a cost of 1 always do, because the limit on active connections covers their memory.
   */
  static final int MAX_QUEUED_COST = 4_096;

  private record Response(int cost, Runnable sender) {}

  private final Scheduler scheduler;
  private final UserUsage usage;
  private final UserCosts queuedCosts;
  private final Runnable onSent;
  private final Map<Integer, Queue<Response>> responsesByUser = new HashMap<>();
  private int queuedCost;

  /** What other users have sent since the last quantum. Heavy users get at least as much. */
  private long unqueuedCost;

  /**
   * Creates empty queues.
   *
   * @param queuedCosts gets the cost of each response while it waits
   * @param onSent runs after each quantum
   */
  ResponseQueues(Scheduler scheduler, UserUsage usage, UserCosts queuedCosts, Runnable onSent) {
    this.scheduler = scheduler;
    this.usage = usage;
    this.queuedCosts = queuedCosts;
    this.onSent = onSent;
  }

  /** Returns whether a response may be sent now. If not, pass it to {@link #addResponse}. */
  boolean trySend(int userHash, int cost) {
    if (usage.isHeavy(userHash) && (cost == 1 || queuedCost < MAX_QUEUED_COST)) {
      return false;
    }
    usage.addCost(userHash, cost);
    unqueuedCost += cost;
    return true;
  }

  /** {@code sender} must not throw. */
  void addResponse(int userHash, int cost, Runnable sender) {
    if (queuedCost == 0) {
      unqueuedCost = 0;
      scheduleQuantum();
    }
    queuedCost += cost;
    queuedCosts.addCost(userHash, cost);
    responsesByUser
        .computeIfAbsent(userHash, _ -> new ArrayDeque<>())
        .add(new Response(cost, sender));
  }

  /** Unlike a plain task, a timer runs only after the loop has polled its sockets again. */
  private void scheduleQuantum() {
    scheduler.scheduleNanos(0, this::sendQuantum);
  }

  private void sendQuantum() {
    long remainingCost = Math.max(QUANTUM_COST, unqueuedCost);
    int sentCost = 0;
    while (sentCost < remainingCost && !responsesByUser.isEmpty()) {
      sentCost += sendNextResponse();
    }
    // A sender may add a response, which must not schedule a second quantum.
    queuedCost -= sentCost;
    unqueuedCost = 0;
    if (queuedCost > 0) {
      scheduleQuantum();
    }
    onSent.run();
  }

  /** Serves the user with the lowest usage, and returns the cost. Only a few users are heavy. */
  private int sendNextResponse() {
    Map.Entry<Integer, Queue<Response>> next = null;
    for (Map.Entry<Integer, Queue<Response>> entry : responsesByUser.entrySet()) {
      if (next == null || usage.getCost(entry.getKey()) < usage.getCost(next.getKey())) {
        next = entry;
      }
    }
    int userHash = requireNonNull(next).getKey();
    Response response = next.getValue().remove();
    if (next.getValue().isEmpty()) {
      responsesByUser.remove(userHash);
    }
    usage.addCost(userHash, response.cost);
    queuedCosts.addCost(userHash, -response.cost);
    response.sender.run();
    return response.cost;
  }
}
