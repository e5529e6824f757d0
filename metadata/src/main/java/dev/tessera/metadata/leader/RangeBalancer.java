package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Splits a busy or large group, and merges its cold ranges, by moving ranges to other groups. */
final class RangeBalancer {
  private static final int BUSY_WINDOW_COUNT = 3;
  private static final int COLD_WINDOW_COUNT = 60;
  private static final int SIZE_CHECK_WINDOW_COUNT = 10;
  private static final long MAX_MOVED_BYTES = 1L << 30;
  private static final long DESCRIBE_TIMEOUT_MILLIS = 300;

  private final LeaderTerm term;
  private final RangeMover mover;

  /** The windows since the ranges last changed, oldest first. */
  private final List<LoadMeter.Window> windows = new ArrayList<>();

  private boolean balancing;

  RangeBalancer(LeaderTerm term, RangeMover mover) {
    this.term = term;
    this.mover = mover;
  }

  void addWindow(LoadMeter.Window window) {
    if (term.getState().moves().isMoving()) {
      windows.clear();
      return;
    }
    if (balancing) {
      return;
    }
    windows.add(window);
    CompletableFuture<Empty> step = startStep(term.getState().record());
    if (step != null) {
      balancing = true;
      Futures.onComplete(
          step,
          _ -> balancing = false,
          failure -> {
            balancing = false;
            term.logFailure("The range balancing", failure);
          });
    }
  }

  private @Nullable CompletableFuture<Empty> startStep(EpochRecord record) {
    if (windows.size() >= BUSY_WINDOW_COUNT) {
      List<KeyRange> splits =
          MovePlanner.findLoadSplits(
              record, windows.subList(windows.size() - BUSY_WINDOW_COUNT, windows.size()));
      if (!splits.isEmpty()) {
        return splitByLoad(splits, windows.getLast().writesPerSecond());
      }
    }
    if (windows.size() == COLD_WINDOW_COUNT) {
      List<KeyRange> coldRanges = MovePlanner.findColdRanges(record, windows);
      windows.clear();
      return coldRanges.isEmpty() ? null : mergeColdRange(coldRanges);
    }
    return windows.size() % SIZE_CHECK_WINDOW_COUNT == 0 && !record.ranges().isEmpty()
        ? splitBySize(record)
        : null;
  }

  private CompletableFuture<Empty> splitByLoad(List<KeyRange> splits, int writesPerSecond) {
    return term.readStore(store ->
            Collections.min(
                splits, Comparator.comparingLong(range -> RangeRows.estimateSize(store, range))))
        .thenCompose(range ->
            describePeers()
                .thenCompose(peers ->
                    moveRange(
                        range,
                        MovePlanner.findLoadDestination(
                            term.getState().record(), writesPerSecond, peers))));
  }

  private CompletableFuture<Empty> splitBySize(EpochRecord record) {
    return term.readStore(store -> RangeRows.estimateSize(store, record))
        .thenCompose(sizeBytes ->
            sizeBytes < MovePlanner.MIN_SIZE_GAP_BYTES
                ? completedFuture(Empty.INSTANCE)
                : describePeers()
                    .thenCompose(peers -> {
                      Optional<GroupStatus> destination =
                          MovePlanner.findSizeDestination(sizeBytes, peers);
                      if (destination.isEmpty()) {
                        return completedFuture(Empty.INSTANCE);
                      }
                      long targetBytes =
                          Math.min(
                              MAX_MOVED_BYTES, (sizeBytes - destination.get().sizeBytes()) / 2);
                      return term.readStore(store -> SizeSplit.findTail(store, record, targetBytes))
                          .thenCompose(range -> moveRange(range, destination));
                    }));
  }

  private CompletableFuture<Empty> mergeColdRange(List<KeyRange> coldRanges) {
    return term.readStore(store ->
            coldRanges.stream()
                .filter(
                    range -> RangeRows.estimateSize(store, range) <= MovePlanner.MAX_MERGED_BYTES)
                .toList())
        .thenCompose(smallRanges ->
            smallRanges.isEmpty()
                ? completedFuture(Empty.INSTANCE)
                : describePeers()
                    .thenCompose(peers -> {
                      for (KeyRange range : smallRanges) {
                        Optional<GroupStatus> destination =
                            MovePlanner.findMergeDestination(range, peers);
                        if (destination.isPresent()) {
                          return moveRange(range, destination);
                        }
                      }
                      return completedFuture(Empty.INSTANCE);
                    }));
  }

  private CompletableFuture<Empty> moveRange(KeyRange range, Optional<GroupStatus> destination) {
    return destination.isEmpty() || range.isEmpty()
        ? completedFuture(Empty.INSTANCE)
        : mover.moveRange(range, destination.get().groupId());
  }

  /**
   * Returns the statuses of the other groups' leaders that answer, in random order to spread ties.
   */
  private CompletableFuture<List<GroupStatus>> describePeers() {
    return GroupSurvey.describeGroups(
            term::call,
            term.getNode().clusterMap().get().groups().stream()
                .flatMap(group -> group.replicas().stream()),
            DESCRIBE_TIMEOUT_MILLIS)
        .thenApply(statuses -> {
          List<GroupStatus> peers = new ArrayList<>(statuses);
          peers.removeIf(status -> !status.leading() || status.groupId() == term.getGroupId());
          Collections.shuffle(peers, term.getNode().random());
          return peers;
        });
  }
}
