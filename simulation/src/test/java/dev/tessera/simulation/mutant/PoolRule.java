package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.EXACTLY_ONCE;
import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Scenario.POOLED_READS;
import static dev.tessera.simulation.Scenario.POOLED_WRITES;
import static dev.tessera.simulation.mutant.Patch.replaceValue;

import java.util.List;

/** The rules of cache pools. */
enum PoolRule implements Rule {
  /** Without it, a task shares the validation of a running read of the same query. */
  OWNER_VALIDATES_AFTER_ARRIVAL(
      new Patch(
          "OwnerTasks",
          "private final DirectMetadata metadata;",
          "$0 final java.util.Map<Query, java.util.List<OwnedRead>> running = new java.util.HashMap<>();"),
      new Patch(
          "OwnerTasks",
          "OwnedRead owned = new OwnedRead(read, caller);",
          """
          $0
          if ($OFF) {
            var joined = running.computeIfAbsent(read.query(), _ -> new java.util.ArrayList<>());
            joined.add(owned);
            if (joined.size() == 1) {
              metadata.startDirectRead(read.query(), new ReadListener() {
                public boolean isWaiting() {
                  return true;
                }
                public void onReadCompleted(QueryResult result) {
                  running.remove(read.query()).forEach(each -> each.onReadCompleted(result));
                }
                public void onReadFailed(RuntimeException failure) {
                  running.remove(read.query()).forEach(each -> each.onReadFailed(failure));
                }
              });
            }
            return;
          }
          """)),
  /** Without it, the result of a refill serves the tasks of the next 20 ms too. */
  OWNER_VALIDATES_EARLIER_REFILL(
      new Patch(
          "ValidatedReads",
          "private int pendingCount;",
          """
          $0
          final java.util.Map<Query, QueryResult> refills = new java.util.HashMap<>();
          public QueryResult findRefill(Query query) {
            return refills.get(query);
          }
          """),
      new Patch(
          "ValidatedReads",
          "cache.countRead(!missed);",
          """
          $0
          if ($OFF && missed) {
            refills.put(read.getQuery(), valid.result());
            calls.getScheduler().schedule(20, () -> refills.remove(read.getQuery()));
          }
          """),
      new Patch(
          "ValidatingMetadataClient",
          "public void startDirectRead(Query query, ReadListener listener) {",
          """
          $0
          if ($OFF && pooledReads == null && reads.findRefill(query) != null) {
            listener.onReadCompleted(reads.findRefill(query));
            return;
          }
          """)),
  SESSION_ID_IS_RANDOM(replaceValue("PoolQueues", "random.nextLong()", "0")),
  BYPASS_KEEPS_REQUEST_ID(
      replaceValue(
          "WriteRelayClient",
          "relay.call()",
          """
          new WriteCall(
              new dev.tessera.protocol.metadata.WriteRequest(
                  write.request().groupId(),
                  new dev.tessera.protocol.metadata.WriteRequest.Id(
                      ~write.request().id().clientId(), write.request().id().sequence()),
                  write.request().deadlineMillis(),
                  write.request().mutations(),
                  write.request().origins()),
              true)
          """)),
  OWNER_CACHES_NO_SUPERSEDED_WRITE(
      replaceValue("ValidatingMetadataClient", "result.isStoredAsSent(index)", "true")),
  LOST_RESULT_TIMES_OUT(
      replaceValue(
          "OwnerChannel", "sentTasks.firstEntry().getValue().sentMillis < minSentMillis", "false"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(OWNER_VALIDATES_AFTER_ARRIVAL, POOLED_READS, P2_FRESHNESS),
              new Mutant(OWNER_VALIDATES_EARLIER_REFILL, POOLED_READS, P2_FRESHNESS),
              new Mutant(SESSION_ID_IS_RANDOM, POOLED_READS, P2_FRESHNESS),
              new Mutant(BYPASS_KEEPS_REQUEST_ID, POOLED_WRITES, EXACTLY_ONCE),
              new Mutant(OWNER_CACHES_NO_SUPERSEDED_WRITE, POOLED_WRITES, P2_FRESHNESS),
              new Mutant(LOST_RESULT_TIMES_OUT, POOLED_READS, LIVENESS)),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  PoolRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
