package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.AGREED_TIME;
import static dev.tessera.simulation.Invariant.BUCKET_SETTINGS;
import static dev.tessera.simulation.Invariant.BUCKET_STATE;
import static dev.tessera.simulation.Invariant.CORRECT_RESULT;
import static dev.tessera.simulation.Invariant.DISTINCT_DATES;
import static dev.tessera.simulation.Invariant.DISTINCT_VERSION_IDS;
import static dev.tessera.simulation.Invariant.P1_DURABILITY;
import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Invariant.REFERENCED_BLOB_RETAINED;
import static dev.tessera.simulation.Scenario.ALL_FAULTS;
import static dev.tessera.simulation.Scenario.BUCKET_DELETION;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.Scenario.WITNESS_FAILOVER;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of the state machine: batches, buckets, versions and dates. */
enum StateRule implements Rule {
  ANCESTOR_PREFIX_HASHES(
      new Patch(
          "BatchHashes",
          "KeyHashes.hashWrite(mutation.key(), batch::addHash);",
          "if ($OFF) { batch.addHash(KeyHashes.hashKey(mutation.key()));"
              + " batch.addHash(KeyHashes.hashParent(mutation.key())); } else $0")),
  SUPERSEDED_WRITE_NOT_CACHED(replaceValue("RoutedWrites", "!isSuperseded", "true")),
  READ_OWNERSHIP_CHECK(replaceValue("QueryEvaluator", "!record.ownsRange(query.range())", "false")),
  CACHED_PAGES_PATCHED(
      replaceValue("CacheGeneration", "hasPages && RowKeys.isObjectRow(row)", "false")),
  CACHED_COMMON_PREFIX_DROPPED(
      replaceValue("EncodedPage", "commonPrefix != null && change.row() == null", "false")),
  RANGE_PAGES_SEE_WRITES(skipStatement("CacheGeneration", "rangePages.addBatch(")),
  DELETE_ON_FULL_DISK(replaceValue("VersionChanges", "!batch.deletesWhenFull()", "true")),
  WRITE_OWNERSHIP_CHECK(
      skipStatement("BatchTransaction", "return MutationResult.of(MutationStatus.WRONG_RANGE);")),
  FULL_BATCH_IS_CONTINUED(
      new Patch(
          "RoutedWrites",
          "switch (result.status()",
          "switch ($OFF && result.status() == MutationStatus.BATCH_FULL ? MutationStatus.OK : result.status()")),
  SETTINGS_IN_EVERY_RANGE(
      replaceValue("BucketSettingsClient", "writeCopies(bucketId, next)", "completedFuture(next)")),
  BUCKET_STATE_HASH(skipStatement("BatchHashes", "batch.addHash(KeyHashes.hashBucketState(")),
  BUCKET_ATTEMPT_ORDER(
      replaceValue(
          "BucketFence",
          "other.attempt > attempt || (other.attempt == attempt && !other.closed)",
          "true")),
  CLOSE_REQUIRES_EMPTY_RANGE(
      skipStatement(
          "BatchTransaction", "return MutationResult.of(MutationStatus.BUCKET_NOT_EMPTY);")),
  CLOSE_REQUIRES_EVERY_PART(replaceValue("MetadataClient", "status != MutationStatus.OK", "true")),
  REOPEN_CHECKS_WHOLE_RANGE(
      replaceValue("BatchTransaction", "new KeyRange(key, reopen.end())", "KeyRange.ofKey(key)")),
  ARRIVAL_ENDS_ROW_CACHE(
      replaceValue("GroupStateMachine", "cachedRows.hasStaleEntries(owned.range())", "false")),
  KEPT_PAGES_STAY_PATCHED(skipStatement("CacheGeneration", "hasPages = predecessor.hasPages;")),
  COPY_SOURCE_CONDITION(replaceValue("VersionChanges", "source.matches(version)", "true")),
  KEPT_CONTENT_WITHOUT_VERSIONS(
      replaceValue("BatchTransaction", "condition.keepsContent() && fence.isVersioned()", "false")),
  KEPT_CONTENT_NOT_RELEASED(
      replaceValue(
          "RecordChange",
          "before == null || keepsContent || inheritsBlobs",
          "before == null || keepsContent")),
  KEPT_CONTENT_NOT_CACHED(
      new Patch(
          "BatchTransaction",
          "return replaceMetadata(mutation.key(), requireNonNull(previous), object);",
          "if ($OFF) { replaceMetadata(mutation.key(), previous, object); slot.setObject(slot.getObject(), mutation); return MutationResult.OK; } $0")),
  DATE_CONFLICT_STORED(
      skipStatement("DateConflicts", "slot.setAdjustedObject(after.withReplacedMillis(")),
  SENT_DATE_COUNTED(
      new Patch("DateConflicts", "before.getDateRange().selectMillis(", "$0 $OFF ? 0 : ")),
  DELETED_DATES_KEPT(skipStatement("DateConflicts", "calls.putDeletedDates(")),
  VERSION_ID_NAMES_GROUP(
      replaceValue("VersionChanges", "batch.requests().getFirst().groupId()", "0")),
  SLOWEST_CLOCK_OUTVOTED(
      replaceValue(
          "StorageClocks",
          "new Offset(lower[(lower.length - 1) / 2], upper[upper.length / 2])",
          "new Offset(lower[0], upper[0])"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(ANCESTOR_PREFIX_HASHES, WITNESS_FAILOVER, P2_FRESHNESS),
              new Mutant(ARRIVAL_ENDS_ROW_CACHE, MOVES, P2_FRESHNESS),
              new Mutant(KEPT_PAGES_STAY_PATCHED, MOVES, P2_FRESHNESS),
              new Mutant(SUPERSEDED_WRITE_NOT_CACHED, MOVES, P2_FRESHNESS),
              new Mutant(READ_OWNERSHIP_CHECK, MOVES, P2_FRESHNESS),
              new Mutant(CACHED_PAGES_PATCHED, WITNESS_FAILOVER, P2_FRESHNESS),
              new Mutant(CACHED_COMMON_PREFIX_DROPPED, WITNESS_FAILOVER, P2_FRESHNESS),
              new Mutant(RANGE_PAGES_SEE_WRITES, WITNESS_FAILOVER, P2_FRESHNESS),
              new Mutant(DELETE_ON_FULL_DISK, ALL_FAULTS, CORRECT_RESULT),
              new Mutant(WRITE_OWNERSHIP_CHECK, MOVES, CORRECT_RESULT),
              new Mutant(FULL_BATCH_IS_CONTINUED, MOVES, P1_DURABILITY),
              new Mutant(SETTINGS_IN_EVERY_RANGE, MOVES, BUCKET_SETTINGS),
              new Mutant(BUCKET_STATE_HASH, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(BUCKET_ATTEMPT_ORDER, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(CLOSE_REQUIRES_EMPTY_RANGE, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(CLOSE_REQUIRES_EVERY_PART, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(REOPEN_CHECKS_WHOLE_RANGE, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(COPY_SOURCE_CONDITION, MOVES, CORRECT_RESULT),
              new Mutant(KEPT_CONTENT_WITHOUT_VERSIONS, MOVES, CORRECT_RESULT),
              new Mutant(KEPT_CONTENT_NOT_RELEASED, MOVES, REFERENCED_BLOB_RETAINED),
              new Mutant(KEPT_CONTENT_NOT_CACHED, MOVES, P2_FRESHNESS),
              new Mutant(DATE_CONFLICT_STORED, WITNESS_FAILOVER, DISTINCT_DATES),
              new Mutant(SENT_DATE_COUNTED, WITNESS_FAILOVER, DISTINCT_DATES),
              new Mutant(DELETED_DATES_KEPT, MOVES, DISTINCT_DATES),
              new Mutant(VERSION_ID_NAMES_GROUP, MOVES, DISTINCT_VERSION_IDS),
              new Mutant(SLOWEST_CLOCK_OUTVOTED, WITNESS_FAILOVER, AGREED_TIME)),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  StateRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
