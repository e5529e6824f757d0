package dev.tessera.cli.admin;

import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.rpc.RpcException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;

/** Moves given ranges to given groups, through failovers and beside the balancer's own moves. */
final class RangeAssigner {
  private static final long SURVEY_TIMEOUT_MILLIS = 2_000;
  private static final long COMMIT_TIMEOUT_MILLIS = 5_000;
  private static final long MOVE_TIMEOUT_MILLIS = 3_600_000;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final int MAX_ATTEMPT_COUNT = 120;

  /** Every status and every applied entry of a group encodes all of its ranges. */
  private static final int MAX_RANGE_COUNT = 64;

  private final ClusterOptions.Connection connection;
  private final List<GroupPlacement> groups;

  RangeAssigner(ClusterOptions.Connection connection, List<GroupPlacement> groups) {
    this.connection = connection;
    this.groups = groups;
  }

  int findOwnerId(ObjectKey key) throws InterruptedException {
    return retryStep(leaders -> findOwner(leaders, key).groupId());
  }

  /** Reads the settings at the owner of the bucket's first position, which has the newest. */
  BucketSettings readSettings(long bucketId) throws InterruptedException {
    Query query = new Query.GetSettings(KeyRange.ofKey(ObjectKey.of(bucketId, "")));
    return retryStep(leaders -> {
      GroupStatus owner = findOwner(leaders, query.getStart());
      MetadataRpc.ReadRequest request =
          new MetadataRpc.ReadRequest(
              owner.groupId(), List.of(query), COMMIT_TIMEOUT_MILLIS, owner.record().epoch());
      QueryResult result =
          connection
              .loop()
              .call(
                  owner.record().leader().address(),
                  MetadataRpc.READ_LINEARIZABLE,
                  request,
                  COMMIT_TIMEOUT_MILLIS)
              .join()
              .reads()
              .results()
              .getFirst();
      if (result instanceof QueryResult.SettingsSegment segment) {
        return segment.settings();
      }
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "The read of the bucket's settings got result=" + result);
    });
  }

  /** See {@link MoveRpc#KEEP_RANGES}. */
  void keepRanges(int groupId, long bucketId, Duration duration) throws InterruptedException {
    retryStep(leaders -> {
      GroupStatus leader =
          findLeader(leaders, status -> status.groupId() == groupId, "of groupId=" + groupId);
      if (leader.record().ranges().size() >= MAX_RANGE_COUNT) {
        throw new CommandException(
            "groupId=%d has rangeCount=%d, and the limit of a split is %d"
                .formatted(groupId, leader.record().ranges().size(), MAX_RANGE_COUNT));
      }
      return connection
          .loop()
          .call(
              leader.record().leader().address(),
              MoveRpc.KEEP_RANGES,
              new MoveRpc.KeepRequest(groupId, bucketId, duration.toMillis()),
              COMMIT_TIMEOUT_MILLIS)
          .join();
    });
  }

  /** Moves each part of {@code range} that another group owns. */
  void assignRange(KeyRange range, int groupId) throws InterruptedException {
    for (KeyRange remaining = range; !remaining.isEmpty(); ) {
      KeyRange unassigned = remaining;
      ObjectKey end = retryStep(leaders -> assignFirstPart(leaders, unassigned, groupId));
      remaining = new KeyRange(end, range.end());
    }
  }

  /** Returns the end of the part. */
  private ObjectKey assignFirstPart(List<GroupStatus> leaders, KeyRange range, int groupId) {
    GroupStatus owner = findOwner(leaders, range.start());
    KeyRange part =
        owner.record().ranges().stream()
            .map(OwnedRange::range)
            .filter(owned -> owned.contains(range.start()))
            .findFirst()
            .orElseThrow()
            .intersect(range);
    if (owner.groupId() != groupId) {
      connection
          .loop()
          .call(
              owner.record().leader().address(),
              MoveRpc.MOVE_RANGE,
              new MoveRpc.MoveRequest(owner.groupId(), part, groupId),
              MOVE_TIMEOUT_MILLIS)
          .join();
    }
    return part.end();
  }

  private static GroupStatus findOwner(List<GroupStatus> leaders, ObjectKey key) {
    return findLeader(
        leaders, status -> status.record().overlaps(KeyRange.ofKey(key)), "that owns key=" + key);
  }

  private static GroupStatus findLeader(
      List<GroupStatus> leaders, Predicate<GroupStatus> matches, String description) {
    return leaders.stream()
        .filter(matches)
        .max(Comparator.comparingInt(status -> status.record().epoch()))
        .orElseThrow(() ->
            new RpcException(
                RpcException.Code.UNAVAILABLE, "No leader " + description + " responds"));
  }

  /** Runs {@code step} with the leaders' current statuses, until it succeeds. */
  private <T> T retryStep(Function<List<GroupStatus>, T> step) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return step.apply(describeGroups().join().stream().filter(GroupStatus::leading).toList());
      } catch (CompletionException | RpcException failure) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new CommandException(
              "The split is incomplete; run the command again: " + Failures.describe(failure));
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private CompletableFuture<List<GroupStatus>> describeGroups() {
    return GroupSurvey.describeGroups(
        connection.loop()::call,
        groups.stream().flatMap(group -> group.replicas().stream()),
        SURVEY_TIMEOUT_MILLIS);
  }
}
