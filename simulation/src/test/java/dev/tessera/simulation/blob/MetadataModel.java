package dev.tessera.simulation.blob;

import dev.tessera.metadata.state.GarbageQueue;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Three metadata groups, and the random events that change their references. */
final class MetadataModel {
  /** Is told of the blobs that gain a reference, and of those that a group's queue deletes. */
  interface Listener {
    void onCommitted(BlobRef blob);

    void onDrained(BlobRef blob);
  }

  /** A range move, which {@code isHandedOff} leaves without an owner until its adoption. */
  private static final class Move {
    ReplicatedGroup source;
    ReplicatedGroup destination;
    MoveState.MoveId id;
    KeyRange range;
    int chunkIndex;
    boolean isHandedOff;
  }

  private static final int GROUP_COUNT = 3;
  private static final int ACCEPTANCE_EPOCH_GAP = 1 << 16;

  /** The second bucket has versioning. */
  private static final List<ObjectKey> KEYS =
      Stream.of(7, 8)
          .flatMap(bucketId -> Stream.of("a", "b", "c").map(name -> ObjectKey.of(bucketId, name)))
          .toList();

  private static final String UPLOAD_ID = "upload";

  /** The groups of the current history. */
  final List<ReplicatedGroup> groups = new ArrayList<>();

  /** The groups that answer requests. Nodes that a restart has declared lost may still run. */
  final List<ReplicatedGroup> runningGroups = new ArrayList<>();

  final List<GroupPlacement> placements = new ArrayList<>();
  int wireVersion;
  int generation;
  int recoveryCount;
  int moveCount;
  boolean hasCorruptedRows;

  private final Random random;
  private final Listener listener;
  private final Map<ObjectKey, PartRecord> lastParts = new HashMap<>();
  private final boolean hasLargeRows;
  private Move move;

  MetadataModel(Random random, Listener listener) {
    this.random = random;
    this.listener = listener;
    hasLargeRows = random.nextInt(4) == 0;
    wireVersion = ReferenceRpc.BACK_REFERENCES_VERSION - random.nextInt(2);
    for (int id = 1; id <= GROUP_COUNT; id++) {
      ReplicatedGroup group = new ReplicatedGroup(id);
      group.openNextEpoch(new RangeChange.Initialize(id == 1 ? List.of(KeyRange.ALL) : List.of()));
      BucketSettings settings =
          new BucketSettings(1, BucketSettings.Versioning.ENABLED, false, null, new byte[0]);
      group.commit(new GroupCommand.MergeSettings(List.of(new SettingsRows.Entry(8, settings))));
      group.catchUp();
      group.minRecoveredCount = group.log.size();
      groups.add(group);
      placements.add(new GroupPlacement(id, group.nodes, List.of(), group.nodes, 0));
    }
    runningGroups.addAll(groups);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns the blobs that the current history references. */
  Set<BlobRef> collectReferencedBlobs() {
    Set<BlobRef> blobs = new HashSet<>();
    groups.forEach(group -> group.listRanges().forEach(range -> group.collectBlobs(range, blobs)));
    if (move != null && move.isHandedOff) {
      move.destination.collectBlobs(move.range, blobs);
    }
    return blobs;
  }

  private ReplicatedGroup findOwner(ObjectKey key) {
    return groups.stream()
        .filter(group -> runningGroups.contains(group))
        .filter(group -> group.getState().record().ownsRange(KeyRange.ofKey(key)))
        .findAny()
        .orElse(null);
  }

  /** Commits {@code blob} in an object or a part, unless that fails. */
  void commitBlob(BlobRef blob) {
    ObjectKey key = drawElement(KEYS);
    ReplicatedGroup owner = findOwner(key);
    if (owner == null) {
      return;
    }
    MutationStatus status;
    if (random.nextInt(4) > 0) {
      status = owner.write(new Mutation.PutObject(key, createObject(blob, null), Condition.NONE));
    } else {
      owner.write(
          new Mutation.CreateUpload(
              key, new UploadRecord(UPLOAD_ID, 0, List.of(), List.of(), null, null)));
      PartRecord part = new PartRecord(1, new ObjectSummary(1, 0, "part"), List.of(blob), null);
      lastParts.put(key, part);
      status = owner.write(new Mutation.PutPart(key, UPLOAD_ID, part));
    }
    if (status == MutationStatus.OK) {
      listener.onCommitted(blob);
    }
  }

  /** Large rows make scans and builds take several pages. */
  private ObjectRecord createObject(BlobRef blob, ObjectRecord.Multipart multipart) {
    byte[] padding = new byte[hasLargeRows && random.nextInt(20) == 0 ? 300_000 : 0];
    return new ObjectRecord(
        new ObjectSummary(1, 0, "etag"),
        new Content(padding, List.of(blob)),
        List.of(),
        List.of(),
        null,
        multipart);
  }

  /** Deletes an object or its latest version, or completes or aborts an upload. */
  void changeKey() {
    ObjectKey key = drawElement(KEYS);
    ReplicatedGroup owner = findOwner(key);
    if (owner == null) {
      return;
    }
    int choice = random.nextInt(6);
    if (choice == 0) {
      owner.write(new Mutation.AbortUpload(key, UPLOAD_ID));
    } else if (choice == 1 && lastParts.containsKey(key)) {
      ObjectRecord.Multipart multipart =
          new ObjectRecord.Multipart(UPLOAD_ID, List.of(new ObjectRecord.Part(1, 1, null)));
      ObjectRecord object = createObject(lastParts.get(key).blobs().getFirst(), multipart);
      owner.write(new Mutation.CompleteUpload(key, object, Condition.NONE));
    } else if (choice == 2) {
      owner.write(new Mutation.DeleteObject(key, Condition.NONE));
    } else {
      deleteLatestVersion(owner, key);
    }
  }

  private static void deleteLatestVersion(ReplicatedGroup owner, ObjectKey key) {
    VersionCursor.Version latest;
    try (VersionCursor cursor =
        new VersionCursor(owner.truth.store, KeyRange.ofKey(key), VersionCursor.NO_LIMIT)) {
      latest = cursor.readNext();
    }
    if (latest != null) {
      owner.write(
          new Mutation.DeleteVersion(
              key, latest.object().getVersion().id(), Condition.NONE, false));
    }
  }

  void drainGarbage(ReplicatedGroup group) {
    GarbageQueue.Page page = group.getState().garbage().readPage(group.truth.store, Long.MAX_VALUE);
    page.blobs().forEach(listener::onDrained);
    if (random.nextBoolean()) {
      group.commit(new GroupCommand.TrimGarbage(page.endIndex()));
    }
  }

  void buildReferences(ReplicatedGroup group) {
    if (wireVersion >= ReferenceRpc.BACK_REFERENCES_VERSION) {
      group.commit(new GroupCommand.BuildReferences());
    }
  }

  /** The leader's proposal may be arbitrarily old, so it can name any blob. */
  void pruneReferences(ReplicatedGroup group, List<BlobRef> blobs) {
    if (group.getState().references() != null) {
      group.commit(new GroupCommand.PruneReferences(blobs, 0));
    }
  }

  void corruptLeader(ReplicatedGroup group) {
    NavigableMap<byte[], byte[]> rows = group.readRows(KeyRange.ALL);
    if (!rows.isEmpty()) {
      hasCorruptedRows = true;
      group.removeLeaderRow(drawElement(List.copyOf(rows.keySet())));
    }
  }

  boolean isMoving() {
    return move != null;
  }

  /** Starts a move, or takes its next step. Its chunks copy the differing rows in any order. */
  void advanceMove() {
    if (move == null) {
      startMove();
      return;
    }
    if (move.isHandedOff) {
      move.destination.openNextEpoch(
          new RangeChange.Adopt(move.id, move.source.getState().minGeneration(), List.of()));
      moveCount++;
      finishMove();
    } else if (random.nextInt(30) == 0) {
      move.source.commit(new GroupCommand.AbortMove(move.id.number()));
      move.destination.commit(new GroupCommand.AbortImport(move.id));
      finishMove();
    } else if (!copyChunk()) {
      move.source.openNextEpoch(new RangeChange.HandOff(move.id.number()));
      move.isHandedOff = true;
    }
  }

  private void startMove() {
    int startIndex = random.nextInt(KEYS.size());
    int lastIndex = Math.min(KEYS.size() - 1, startIndex + random.nextInt(3));
    KeyRange range = new KeyRange(KEYS.get(startIndex), KEYS.get(lastIndex).getSuccessor());
    ReplicatedGroup source = findOwner(range.start());
    ReplicatedGroup destination = drawElement(groups);
    if (!groups.equals(runningGroups)
        || destination.equals(source)
        || !source.commit(new GroupCommand.StartMove(destination.id, range)).accepted()) {
      return;
    }
    move = new Move();
    move.source = source;
    move.destination = destination;
    move.range = range;
    move.id = new MoveState.MoveId(source.id, source.getState().moves().outgoing().number());
    if (!destination.commit(new GroupCommand.BeginImport(move.id, range)).accepted()) {
      throw new IllegalStateException("groupId=" + destination.id + " rejected move=" + move.id);
    }
  }

  /** Returns false if the destination has all rows. */
  private boolean copyChunk() {
    NavigableMap<byte[], byte[]> sourceRows = move.source.readRows(move.range);
    NavigableMap<byte[], byte[]> copiedRows = move.destination.readRows(move.range);
    List<RangeRows.Row> rows = new ArrayList<>();
    sourceRows.forEach((key, value) -> {
      if (!Arrays.equals(copiedRows.remove(key), value)) {
        rows.add(new RangeRows.Row(key, value));
      }
    });
    List<byte[]> removedRows = new ArrayList<>(copiedRows.keySet());
    if (rows.isEmpty() && removedRows.isEmpty()) {
      return false;
    }
    rows.removeIf(_ -> random.nextInt(4) == 0);
    removedRows.removeIf(_ -> random.nextInt(4) == 0);
    move.destination.commit(
        new GroupCommand.ImportChunk(
            move.id,
            move.chunkIndex++,
            new RangeRows.Chunk(List.of(), rows, removedRows, List.of())));
    return true;
  }

  private void finishMove() {
    move.source.commit(new GroupCommand.FinishMove(move.id.number()));
    move.source.minRecoveredCount = move.source.log.size();
    move.destination.minRecoveredCount = move.destination.log.size();
    move = null;
  }

  /**
   * Abandons the end of a group's log. The map shows a restart before the old replicas stop, and an
   * accepted disk only after {@link #finishRecoveries}. Returns false during a move or a restart.
   */
  boolean startRecovery() {
    if (move != null || !groups.equals(runningGroups)) {
      return false;
    }
    int index = random.nextInt(GROUP_COUNT);
    ReplicatedGroup group = groups.get(index);
    boolean isRestart = random.nextBoolean();
    int epoch =
        group.getState().record().epoch()
            + (isRestart ? GroupRestart.SKIPPED_EPOCH_COUNT : ACCEPTANCE_EPOCH_GAP);
    int entryCount = random.nextInt(group.minRecoveredCount, group.log.size() + 1);
    groups.set(index, group.recover(entryCount, epoch));
    recoveryCount++;
    if (isRestart) {
      GroupRestart restart = new GroupRestart(epoch, 1, group.nodes, List.of());
      placements.set(index, placements.get(index).withRestart(restart));
    } else {
      runningGroups.set(index, groups.get(index));
    }
    return true;
  }

  void finishRecoveries() {
    Collections.copy(runningGroups, groups);
    placements.set(0, placements.getFirst().withAcceptanceNumber(recoveryCount));
  }
}
