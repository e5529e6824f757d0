package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.ACCURATE_AUDIT;
import static dev.tessera.simulation.Invariant.BUCKET_STATE;
import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Invariant.P3_MONOTONIC_READS;
import static dev.tessera.simulation.Invariant.WELL_FORMED_PAGE;
import static dev.tessera.simulation.Scenario.BUCKET_DELETION;
import static dev.tessera.simulation.Scenario.CORRUPT_WITNESS;
import static dev.tessera.simulation.Scenario.EPOCH_CHANGES;
import static dev.tessera.simulation.Scenario.EXCESSIVE_MARKERS;
import static dev.tessera.simulation.Scenario.LAGGING_REPLICAS;
import static dev.tessera.simulation.Scenario.LOST_CORRUPT_WITNESS;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.Scenario.WITNESS_FAILOVER;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of a gateway's validated reads, hedges and audits. */
enum ReadRule implements Rule {
  GATEWAY_CHECKS_REFILL_VERSION(
      new Patch(
          "ValidatedReads", "refilled.asOf() >= Math.max(minVersion, floor)", "($OFF || $0)")),
  FOLLOWER_ENTRY_CONFIRMED(
      replaceValue(
          "ValidatedReads", "Math.min(marker, refilled.asOf()) <= appliedVersion", "true")),
  MARKER_PROVES_ONLY_WITNESSED_WRITES(
      new Patch(
          "ValidatedReads",
          "? response.highWatermark()",
          "? ($OFF ? Long.MAX_VALUE : response.highWatermark())")),
  FIRST_MARKER_MUST_BE_APPLIED(
      replaceValue("ValidatedReads", "marker <= response.appliedVersion()", "true")),
  ONLY_LEADER_SKIPS_MARKER(
      replaceValue("MetadataService", "replica.leadsEpoch(request.epoch())", "true")),
  HEDGE_AWAITS_READ_INDEX(
      replaceValue(
          "MetadataService", "replica.awaitReadIndex()", "completedFuture(Empty.INSTANCE)")),
  HEDGE_ONLY_AT_EPOCH_LEADER(
      replaceValue("MetadataService", "!replica.leadsTermOf(record)", "false")),
  HEDGE_SENT_TO_LEADER(
      replaceValue(
          "ReadIndexHedges", "record.leader()", "record.getReplicasLeaderFirst().getLast()")),
  GATEWAY_CONFIRMS_EPOCH(
      replaceValue(
          "EpochConfirmations", "response.results().get(index) == EpochStatus.OPEN", "true")),
  GATEWAY_CONFIRMATION_MAJORITY(
      new Patch(
          "EpochConfirmations", "missingCount = majority", "missingCount = $OFF ? 1 : majority"),
      replaceValue("EpochConfirmations", "reachableCount >= record.getMajority()", "true")),
  UNASKED_REPLICA_CONFIRMS_NOTHING(
      new Patch(
          "EpochConfirmations",
          "addedNodes.add(node); round.askNode(node);",
          "if ($OFF) { round.recordResponse(true); } else { $0 }")),
  READ_JOINS_UNSENT_ROUND(replaceValue("EpochConfirmations", "!last.isSent", "true")),
  MISS_AWAITS_CONFIRMATION(
      replaceValue("ValidatedReads", "!confirmed", "!confirmed && !fromLeader")),
  FOLLOWER_REFILL_NEEDS_MARKER(replaceValue("ValidatedReads", "!validated", "false")),
  ARRIVAL_VERSION(replaceValue("ValidatedReads", "Math.max(marker, arrivalVersion)", "marker")),
  CACHE_ENTRY_NAMES_GROUP(
      replaceValue("MetadataCache", "value.getInt(GROUP_ID_OFFSET) != groupId", "false")),
  PARTIAL_RESPONSE_IS_CONTINUED(skipStatement("QueryBatch", "unservedReaders.addAll(readers);")),
  UNCHANGED_NEEDS_EQUAL_DIGEST(
      replaceValue(
          "KnownResults",
          "known.digest().equals(ResultDigest.of(results.get(known.queryIndex())))",
          "true")),
  UNCHANGED_RESULT_FOUND_BY_DIGEST(
      replaceValue("MetadataCache", "digest.equals(readDigest(value))", "true")),
  ONLY_EQUAL_ENTRY_GETS_NEW_VERSION(
      replaceValue("MetadataCache", "readDigest(value).equals(digest)", "true")),
  EMPTY_LISTING_VALIDATED(
      new Patch(
          "ObjectListingRead",
          "client.startRead(query.range().isEmpty()",
          "if ($OFF && query.range().isEmpty()) onReadCompleted(null); else $0")),
  LISTING_SKIPS_EMITTED_PREFIX(
      replaceValue(
          "ObjectListingRead", "new KeyRange(afterEntries, ObjectKey.MAX)", "KeyRange.ALL")),
  MARKER_COMPARED_WITH_STORAGE_VERSION(
      new Patch(
          "MetadataCache",
          "value.getLong(AS_OF_OFFSET) <",
          "($OFF ? renewedVersion : value.getLong(AS_OF_OFFSET)) <")),
  AUDIT_REPORTS_MISMATCH(replaceValue("CacheAudit", "marker <= cachedAsOf", "false")),
  EXCESSIVE_MARKER_REPORTED(
      replaceValue(
          "ValidatedReads",
          "Math.max(marker, response.floor()) > response.highWatermark()",
          "false")),
  CORRUPTION_INVALIDATES_CACHES(
      replaceValue("StateTransition", "new OwnedRange(owned.range(), version)", "owned"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(GATEWAY_CHECKS_REFILL_VERSION, LAGGING_REPLICAS, P2_FRESHNESS),
              new Mutant(FOLLOWER_ENTRY_CONFIRMED, LAGGING_REPLICAS, P3_MONOTONIC_READS),
              new Mutant(MARKER_PROVES_ONLY_WITNESSED_WRITES, LAGGING_REPLICAS, P3_MONOTONIC_READS),
              new Mutant(FIRST_MARKER_MUST_BE_APPLIED, LAGGING_REPLICAS, P3_MONOTONIC_READS),
              new Mutant(ONLY_LEADER_SKIPS_MARKER, LAGGING_REPLICAS, P2_FRESHNESS),
              new Mutant(HEDGE_AWAITS_READ_INDEX, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(
                  List.of(HEDGE_ONLY_AT_EPOCH_LEADER, HEDGE_SENT_TO_LEADER),
                  LAGGING_REPLICAS,
                  P3_MONOTONIC_READS),
              new Mutant(GATEWAY_CONFIRMS_EPOCH, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(GATEWAY_CONFIRMATION_MAJORITY, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(UNASKED_REPLICA_CONFIRMS_NOTHING, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(READ_JOINS_UNSENT_ROUND, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(MISS_AWAITS_CONFIRMATION, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(FOLLOWER_REFILL_NEEDS_MARKER, LAGGING_REPLICAS, P2_FRESHNESS),
              new Mutant(ARRIVAL_VERSION, MOVES, P2_FRESHNESS),
              new Mutant(CACHE_ENTRY_NAMES_GROUP, MOVES, P2_FRESHNESS),
              new Mutant(PARTIAL_RESPONSE_IS_CONTINUED, WITNESS_FAILOVER, LIVENESS),
              new Mutant(UNCHANGED_NEEDS_EQUAL_DIGEST, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(UNCHANGED_RESULT_FOUND_BY_DIGEST, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(ONLY_EQUAL_ENTRY_GETS_NEW_VERSION, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(EMPTY_LISTING_VALIDATED, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(LISTING_SKIPS_EMITTED_PREFIX, MOVES, WELL_FORMED_PAGE),
              new Mutant(AUDIT_REPORTS_MISMATCH, CORRUPT_WITNESS, ACCURATE_AUDIT),
              new Mutant(MARKER_COMPARED_WITH_STORAGE_VERSION, LOST_CORRUPT_WITNESS, P2_FRESHNESS),
              new Mutant(EXCESSIVE_MARKER_REPORTED, EXCESSIVE_MARKERS, ACCURATE_AUDIT),
              new Mutant(
                  List.of(CORRUPTION_INVALIDATES_CACHES, MARKER_COMPARED_WITH_STORAGE_VERSION),
                  CORRUPT_WITNESS,
                  P2_FRESHNESS)),
          List.of(
              new RedundantRule(
                  CORRUPTION_INVALIDATES_CACHES,
                  CORRUPT_WITNESS,
                  "the next table has every lost write, because no run fills the change log"),
              new RedundantRule(
                  MARKER_COMPARED_WITH_STORAGE_VERSION,
                  CORRUPT_WITNESS,
                  "the audit's report invalidates every entry of the group"),
              new RedundantRule(
                  HEDGE_SENT_TO_LEADER, LAGGING_REPLICAS, "any other replica rejects the hedge")));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  ReadRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
