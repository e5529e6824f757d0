package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.ACCURATE_AUDIT;
import static dev.tessera.simulation.Invariant.BUCKET_STATE;
import static dev.tessera.simulation.Invariant.CORRECT_RESULT;
import static dev.tessera.simulation.Invariant.EXACTLY_ONCE;
import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.NO_LATE_WRITE;
import static dev.tessera.simulation.Invariant.P1_DURABILITY;
import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Invariant.P3_MONOTONIC_READS;
import static dev.tessera.simulation.Invariant.P4_FAILOVER;
import static dev.tessera.simulation.Invariant.P5_FENCING;
import static dev.tessera.simulation.Invariant.REFERENCED_BLOB_RETAINED;
import static dev.tessera.simulation.Invariant.SINGLE_OWNER;
import static dev.tessera.simulation.Invariant.WELL_FORMED_PAGE;
import static dev.tessera.simulation.Scenario.BUCKET_DELETION;
import static dev.tessera.simulation.Scenario.CORRUPT_WITNESS;
import static dev.tessera.simulation.Scenario.EPOCH_CHANGES;
import static dev.tessera.simulation.Scenario.EXCESSIVE_MARKERS;
import static dev.tessera.simulation.Scenario.FAULTY_MEMORY;
import static dev.tessera.simulation.Scenario.LAGGING_REPLICAS;
import static dev.tessera.simulation.Scenario.LOST_CORRUPT_WITNESS;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.Scenario.OLD_EPOCHS;
import static dev.tessera.simulation.Scenario.PAUSES;
import static dev.tessera.simulation.Scenario.REPLICA_CHANGES;
import static dev.tessera.simulation.Scenario.WITNESS_FAILOVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.simulation.Invariant;
import dev.tessera.simulation.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Shows that the simulation can fail: without a rule of the protocol, it finds the expected
 * violation.
 */
@Execution(ExecutionMode.CONCURRENT)
class MutantTest {
  /** The search stops at the first violation, usually within 20 seeds. */
  private static final int MAX_SEED_COUNT = 2_000;

  private static final int REDUNDANT_SEED_COUNT =
      Integer.getInteger("simulation.redundantSeedCount", 5);

  /** Without {@code rules}, some run of {@code scenario} violates {@code invariant}. */
  record Mutant(List<Rule> rules, Scenario scenario, Invariant invariant) {
    Mutant(Rule rule, Scenario scenario, Invariant invariant) {
      this(List.of(rule), scenario, invariant);
    }
  }

  /** A rule whose removal alone violates nothing, for {@code reason}. */
  record RedundantRule(Rule rule, Scenario scenario, String reason) {}

  static final List<Mutant> MUTANTS =
      List.of(
          new Mutant(Rule.ADVANCE_BEFORE_PROPOSAL, EPOCH_CHANGES, P2_FRESHNESS),
          new Mutant(Rule.ANCESTOR_PREFIX_HASHES, WITNESS_FAILOVER, P2_FRESHNESS),
          new Mutant(
              List.of(Rule.APPLY_TIME_EPOCH_CHECK, Rule.NO_PROPOSAL_AFTER_SEAL), MOVES, P5_FENCING),
          new Mutant(Rule.FIRST_HEARTBEAT_AT_ANY_CLOCK_ORIGIN, WITNESS_FAILOVER, P4_FAILOVER),
          new Mutant(Rule.FENCE_BEFORE_OPEN, EPOCH_CHANGES, P5_FENCING),
          new Mutant(Rule.FENCE_BEFORE_HANDOFF, MOVES, P5_FENCING),
          new Mutant(Rule.FENCE_MAJORITY, EPOCH_CHANGES, P5_FENCING),
          new Mutant(Rule.EPOCH_CONFIRMATION, EPOCH_CHANGES, P5_FENCING),
          new Mutant(Rule.CONFIRMATION_MAJORITY, EPOCH_CHANGES, P5_FENCING),
          new Mutant(Rule.ROUND_AFTER_ARRIVAL, EPOCH_CHANGES, P5_FENCING),
          new Mutant(Rule.CATCH_UP_BEFORE_CONFIRMING, OLD_EPOCHS, P5_FENCING),
          new Mutant(Rule.WITNESS_EPOCH_MATCH, OLD_EPOCHS, P5_FENCING),
          new Mutant(Rule.FAILED_VOTER_REMOVED_BEFORE_PROMOTION, Scenario.RECOVERY, LIVENESS),
          new Mutant(Rule.FLOOR, EPOCH_CHANGES, P2_FRESHNESS),
          new Mutant(
              List.of(Rule.REPLAY_CONTIGUITY, Rule.REPLAY_FROM_CURRENT_REPLICA),
              EPOCH_CHANGES,
              P2_FRESHNESS),
          new Mutant(Rule.STANDBY_CATCHES_UP, WITNESS_FAILOVER, P2_FRESHNESS),
          new Mutant(Rule.TABLE_KEPT_ONLY_FROM_PRECEDING_EPOCH, OLD_EPOCHS, P2_FRESHNESS),
          new Mutant(Rule.WITNESS_INCARNATION, WITNESS_FAILOVER, P2_FRESHNESS),
          new Mutant(Rule.NO_REPEATED_GRANT, OLD_EPOCHS, P2_FRESHNESS),
          new Mutant(Rule.GATEWAY_CHECKS_REFILL_VERSION, LAGGING_REPLICAS, P2_FRESHNESS),
          new Mutant(Rule.FOLLOWER_ENTRY_CONFIRMED, LAGGING_REPLICAS, P3_MONOTONIC_READS),
          new Mutant(Rule.ONLY_LEADER_SKIPS_MARKER, LAGGING_REPLICAS, P2_FRESHNESS),
          new Mutant(Rule.HEDGE_AWAITS_READ_INDEX, EPOCH_CHANGES, P2_FRESHNESS),
          new Mutant(
              List.of(Rule.HEDGE_ONLY_AT_EPOCH_LEADER, Rule.HEDGE_SENT_TO_LEADER),
              LAGGING_REPLICAS,
              P3_MONOTONIC_READS),
          new Mutant(Rule.GATEWAY_CONFIRMS_EPOCH, EPOCH_CHANGES, P2_FRESHNESS),
          new Mutant(Rule.GATEWAY_CONFIRMATION_MAJORITY, EPOCH_CHANGES, P2_FRESHNESS),
          new Mutant(Rule.ARRIVAL_VERSION, MOVES, P2_FRESHNESS),
          new Mutant(Rule.ARRIVAL_ENDS_ROW_CACHE, MOVES, P2_FRESHNESS),
          new Mutant(Rule.SUSPICION_STARTS_ELECTION, Scenario.LEADER_FAILOVER, LIVENESS),
          new Mutant(Rule.LOWER_NODE_ID_WINS_TIE, Scenario.LEADER_FAILOVER, LIVENESS),
          new Mutant(Rule.READ_KEYS_SAMPLED, Scenario.BALANCING, LIVENESS),
          new Mutant(Rule.MERGE_KEEPS_LATER_ARRIVAL, MOVES, P2_FRESHNESS),
          new Mutant(Rule.CACHE_ENTRY_NAMES_GROUP, MOVES, P2_FRESHNESS),
          new Mutant(Rule.SUPERSEDED_WRITE_NOT_CACHED, MOVES, P2_FRESHNESS),
          new Mutant(Rule.READ_OWNERSHIP_CHECK, MOVES, P2_FRESHNESS),
          new Mutant(Rule.ADOPTION_BEFORE_READ, MOVES, P2_FRESHNESS),
          new Mutant(Rule.HANDOFF_BEFORE_ADOPTION, MOVES, SINGLE_OWNER),
          new Mutant(Rule.CACHED_PAGES_PATCHED, WITNESS_FAILOVER, P2_FRESHNESS),
          new Mutant(Rule.CACHED_COMMON_PREFIX_DROPPED, WITNESS_FAILOVER, P2_FRESHNESS),
          new Mutant(Rule.DELETE_ON_FULL_DISK, Scenario.ALL_FAULTS, CORRECT_RESULT),
          new Mutant(Rule.WRITE_OWNERSHIP_CHECK, MOVES, CORRECT_RESULT),
          new Mutant(Rule.FULL_BATCH_IS_CONTINUED, MOVES, P1_DURABILITY),
          new Mutant(Rule.PARTIAL_RESPONSE_IS_CONTINUED, WITNESS_FAILOVER, LIVENESS),
          new Mutant(Rule.REQUEST_DEDUPLICATION, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.REQUEST_ID_BEFORE_OWNERSHIP, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.REQUEST_HISTORY_RESTORED, LAGGING_REPLICAS, EXACTLY_ONCE),
          new Mutant(Rule.EXPIRY_QUEUE_RESTORED, LAGGING_REPLICAS, Invariant.IDENTICAL_ROWS),
          new Mutant(Rule.WRITE_DEADLINE, PAUSES, NO_LATE_WRITE),
          new Mutant(Rule.CLOCK_GAP_CLOSES_CONNECTIONS, PAUSES, NO_LATE_WRITE),
          new Mutant(Rule.STAMP_CHECK, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.STAMP_FROM_CURRENT_EPOCH, EPOCH_CHANGES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.STAMP_ONLY_WHILE_CONNECTED, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.STAMP_PRECEDES_PROOF, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.NO_TRUST_AFTER_PROOF, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.PART_FENCES_ITS_UPLOAD, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.PENDING_BATCH_FENCES, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.FINISHED_BATCH_FENCES, PAUSES, Invariant.ABANDONED_WRITE_ORDER),
          new Mutant(Rule.UNIQUE_ID_PROVES_RETRY, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.REUSED_ID_CHANGES_NOTHING, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.CALLS_SAVED, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.CALLS_MOVE_WITH_RANGE, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.DIRTY_CALL_COPY, MOVES, EXACTLY_ONCE),
          new Mutant(Rule.MOVED_ROWS_VERIFIED, Scenario.DIVERGED_LEADER, P1_DURABILITY),
          new Mutant(Rule.DIRTY_KEY_COPY, MOVES, P1_DURABILITY),
          new Mutant(Rule.DIRTY_VERSION_COPY, MOVES, P1_DURABILITY),
          new Mutant(Rule.SETTINGS_IN_EVERY_RANGE, MOVES, Invariant.BUCKET_SETTINGS),
          new Mutant(Rule.SETTINGS_MOVE_WITH_RANGE, MOVES, Invariant.BUCKET_SETTINGS),
          new Mutant(Rule.FAILED_PROPOSAL_ABORTS_COPY, MOVES, P1_DURABILITY),
          new Mutant(
              List.of(Rule.FAILURE_DURING_START_MOVE_ABORTS_COPY, Rule.MOVE_READS_IN_LOG),
              MOVES,
              P1_DURABILITY),
          new Mutant(Rule.CHUNK_IMPORTED_ONCE, MOVES, P1_DURABILITY),
          new Mutant(Rule.IMPORT_BEGINS_ONCE, MOVES, SINGLE_OWNER),
          new Mutant(
              List.of(Rule.RANGE_CLEARED_BEFORE_IMPORT, Rule.RANGE_CLEARED_AFTER_HANDOFF),
              MOVES,
              P1_DURABILITY),
          new Mutant(Rule.GENERATION_LIMIT_MOVES, MOVES, CORRECT_RESULT),
          new Mutant(Rule.BUCKET_STATE_HASH, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.BUCKET_FENCE_MOVES, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.BUCKET_ATTEMPT_ORDER, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.CLOSE_REQUIRES_EMPTY_RANGE, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.CLOSE_REQUIRES_EVERY_PART, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.REOPEN_CHECKS_WHOLE_RANGE, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.EMPTY_LISTING_VALIDATED, BUCKET_DELETION, BUCKET_STATE),
          new Mutant(Rule.LISTING_SKIPS_EMITTED_PREFIX, MOVES, WELL_FORMED_PAGE),
          new Mutant(Rule.COMPLETION_CHECKS_PART_BLOBS, MOVES, CORRECT_RESULT),
          new Mutant(Rule.COMPLETION_KEEPS_USED_PARTS, MOVES, REFERENCED_BLOB_RETAINED),
          new Mutant(Rule.REPLACED_BLOBS_QUEUED, MOVES, LIVENESS),
          new Mutant(Rule.COPY_SOURCE_CONDITION, MOVES, CORRECT_RESULT),
          new Mutant(Rule.DATE_CONFLICT_STORED, WITNESS_FAILOVER, Invariant.DISTINCT_DATES),
          new Mutant(Rule.SENT_DATE_COUNTED, WITNESS_FAILOVER, Invariant.DISTINCT_DATES),
          new Mutant(Rule.DELETED_DATES_KEPT, MOVES, Invariant.DISTINCT_DATES),
          new Mutant(Rule.DATE_LIMIT_MOVES, MOVES, Invariant.DISTINCT_DATES),
          new Mutant(Rule.VERSION_ID_NAMES_GROUP, MOVES, Invariant.DISTINCT_VERSION_IDS),
          new Mutant(Rule.SLOWEST_CLOCK_OUTVOTED, WITNESS_FAILOVER, Invariant.AGREED_TIME),
          new Mutant(Rule.AUDIT_REPORTS_MISMATCH, CORRUPT_WITNESS, ACCURATE_AUDIT),
          new Mutant(Rule.MARKER_COMPARED_WITH_STORAGE_VERSION, LOST_CORRUPT_WITNESS, P2_FRESHNESS),
          new Mutant(Rule.TABLE_CHECKSUMS, FAULTY_MEMORY, P2_FRESHNESS),
          new Mutant(Rule.EXCESSIVE_MARKER_REPORTED, EXCESSIVE_MARKERS, ACCURATE_AUDIT),
          new Mutant(Rule.CORRUPT_TABLE_DISCARDED, CORRUPT_WITNESS, P2_FRESHNESS),
          new Mutant(
              List.of(
                  Rule.CORRUPTION_INVALIDATES_CACHES, Rule.MARKER_COMPARED_WITH_STORAGE_VERSION),
              CORRUPT_WITNESS,
              P2_FRESHNESS),
          new Mutant(Rule.ADVANCE_BEFORE_PROPOSAL, EPOCH_CHANGES, P3_MONOTONIC_READS));

  static final List<RedundantRule> REDUNDANT_RULES =
      List.of(
          new RedundantRule(
              Rule.CORRUPTION_INVALIDATES_CACHES,
              CORRUPT_WITNESS,
              "the next table has every lost write, because no run fills the change log"),
          new RedundantRule(
              Rule.MARKER_COMPARED_WITH_STORAGE_VERSION,
              CORRUPT_WITNESS,
              "the audit's report invalidates every entry of the group"),
          new RedundantRule(
              Rule.APPLY_TIME_EPOCH_CHECK,
              MOVES,
              "the leader proposes no batch after its Seal, and Raft rejects other terms"),
          new RedundantRule(
              Rule.NO_PROPOSAL_AFTER_SEAL, MOVES, "the state machine rejects the batch"),
          new RedundantRule(
              Rule.REPLAY_CONTIGUITY,
              EPOCH_CHANGES,
              "a replica that has applied the Open returns no gap"),
          new RedundantRule(
              Rule.REPLAY_FROM_CURRENT_REPLICA, EPOCH_CHANGES, "the replay stops at the gap"),
          new RedundantRule(
              Rule.NO_ADVANCE_AFTER_GAP,
              OLD_EPOCHS,
              "one advance is in flight, and a failed one ends the epoch"),
          new RedundantRule(
              Rule.HEDGE_SENT_TO_LEADER, LAGGING_REPLICAS, "any other replica rejects the hedge"),
          new RedundantRule(
              Rule.FAILURE_DURING_START_MOVE_ABORTS_COPY,
              MOVES,
              "the failed batch precedes the first ReadRange in the log"),
          new RedundantRule(Rule.MOVE_READS_IN_LOG, MOVES, "no replica diverges"),
          new RedundantRule(
              Rule.RANGE_CLEARED_BEFORE_IMPORT,
              MOVES,
              "handoffs and aborts have cleared the range"),
          new RedundantRule(
              Rule.RANGE_CLEARED_AFTER_HANDOFF, MOVES, "the next import clears the range"),
          new RedundantRule(
              Rule.FENCE_SET_CHANGE_BEFORE_REMOVAL,
              REPLICA_CHANGES,
              "a removed replica still honors a fence"),
          new RedundantRule(
              Rule.EPOCH_CHANGE_AFTER_FAILED_PROPOSAL,
              OLD_EPOCHS,
              "the gateway's retry commits a higher version"));

  private static MutatedBuild build;

  @BeforeAll
  static void compileMutants(@TempDir Path outputDirectory) throws IOException {
    build = new MutatedBuild(outputDirectory);
  }

  @ParameterizedTest
  @FieldSource("MUTANTS")
  void findsTheViolationWithoutTheRule(Mutant mutant) {
    long seed =
        LongStream.range(0, MAX_SEED_COUNT)
            .filter(candidate -> {
              String violation = build.findViolation(mutant.rules(), mutant.scenario(), candidate);
              return violation != null && violation.startsWith(mutant.invariant() + ":");
            })
            .findFirst()
            .orElseThrow(
                () -> new AssertionError("No seed below " + MAX_SEED_COUNT + " detects " + mutant));

    System.out.println(mutant.rules() + " violates " + mutant.invariant() + " at seed=" + seed);
    assertThat(build.findViolation(List.of(), mutant.scenario(), seed))
        .as("seed=%d with all rules", seed)
        .isNull();
  }

  @ParameterizedTest
  @FieldSource("REDUNDANT_RULES")
  void keepsEveryInvariantWithoutARedundantRule(RedundantRule redundant) {
    for (long seed = 0; seed < REDUNDANT_SEED_COUNT; seed++) {
      assertThat(build.findViolation(List.of(redundant.rule()), redundant.scenario(), seed))
          .as("seed=%d without %s", seed, redundant)
          .isNull();
    }
  }

  @Test
  void removesEveryRuleInSomeTest() {
    assertThat(
            Stream.concat(
                MUTANTS.stream().flatMap(mutant -> mutant.rules().stream()),
                REDUNDANT_RULES.stream().map(RedundantRule::rule)))
        .contains(Rule.values());
  }
}
