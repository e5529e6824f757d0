package dev.tessera.simulation.blob;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.NodeRef;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A log with real state machines: a leader and two lagging followers, which answer queries, and a
 * hidden intact replica, from which the simulation reads the truth.
 */
final class ReplicatedGroup {
  /** One state machine. */
  final class Replica implements GroupStateMachine.Listener {
    InMemoryKeyValueStore store;
    GroupStateMachine machine;
    private int appliedCount;

    Replica() {
      restore(new InMemoryKeyValueStore());
    }

    void restore(InMemoryKeyValueStore newStore) {
      store = newStore;
      machine = new GroupStateMachine(this, new ObjectRowCache(8 << 10, Arena.ofAuto()));
      machine.restore(store);
    }

    /** Applies up to {@code maxCount} entries, and returns the last result. */
    ApplyResult applyEntries(int maxCount) {
      ApplyResult result = null;
      for (int count = 0; count < maxCount && appliedCount < log.size(); count++) {
        byte[] entry = log.get(appliedCount++);
        result = machine.apply(appliedCount, TERM, entry);
      }
      return result;
    }

    @Override
    public void onApplied(GroupState state) {}

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}
  }

  private static final long TERM = 1;

  final int id;
  final List<NodeRef> nodes;
  final List<byte[]> log = new ArrayList<>();
  final Replica truth = new Replica();
  final List<Replica> replicas = List.of(new Replica(), new Replica(), new Replica());

  /** A recovery keeps at least these entries, so that it changes the owner of no range. */
  int minRecoveredCount;

  private long requestCount;

  ReplicatedGroup(int id) {
    this.id = id;
    nodes =
        IntStream.range(0, 3)
            .mapToObj(index -> new NodeRef(10 * id + index, id + ":" + index))
            .toList();
  }

  GroupState getState() {
    return truth.machine.getState();
  }

  ApplyResult commit(GroupCommand command) {
    log.add(GroupCommand.CODEC.encode(command));
    replicas.getFirst().applyEntries(1);
    return truth.applyEntries(1);
  }

  MutationStatus write(Mutation mutation) {
    WriteRequest request =
        new WriteRequest(
            id,
            new WriteRequest.Id(getState().record().epoch(), ++requestCount),
            1,
            List.of(mutation));
    ApplyResult result =
        commit(
            new GroupCommand.Batch(
                getState().version() + 1, 0, new int[0], List.of(request), false, new int[0], 0));
    return ((WriteResult.Applied) result.writeResults().getFirst()).getStatuses().getFirst();
  }

  void openEpoch(int epoch, RangeChange change) {
    commit(new GroupCommand.Seal());
    NodeRef leader = nodes.getFirst();
    commit(new GroupCommand.Open(epoch, leader, new WitnessIdentity(leader, 1), nodes, change));
  }

  void openNextEpoch(RangeChange change) {
    openEpoch(getState().record().epoch() + 1, change);
  }

  /** Returns this group after a recovery that keeps {@code entryCount} entries. */
  ReplicatedGroup recover(int entryCount, int epoch) {
    ReplicatedGroup recovered = new ReplicatedGroup(id);
    log.subList(0, entryCount).forEach(entry -> recovered.commit(GroupCommand.CODEC.decode(entry)));
    recovered.openEpoch(epoch, new RangeChange.Replace(recovered.listRanges(), false));
    recovered.catchUp();
    recovered.minRecoveredCount = recovered.log.size();
    return recovered;
  }

  List<KeyRange> listRanges() {
    return getState().record().ranges().stream().map(OwnedRange::range).toList();
  }

  void catchUp() {
    replicas.forEach(replica -> replica.applyEntries(Integer.MAX_VALUE));
  }

  /** Removes a row from the leader alone, as a corruption under valid checksums does. */
  void removeLeaderRow(byte[] row) {
    Replica leader = replicas.getFirst();
    WriteSet changes = new WriteSet();
    changes.delete(row);
    leader.store.write(changes, log.size());
    leader.restore(leader.store);
  }

  /** Ends a corruption, as a comparison of the replicas does. */
  void rebuildLeader() {
    replicas.getFirst().restore(truth.store.copy());
  }

  /** Returns the rows of the objects, versions, uploads and parts of {@code range}. */
  NavigableMap<byte[], byte[]> readRows(KeyRange range) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    Stream.of(
            RowKeys.getObjectRows(range),
            RowKeys.getVersionRows(range),
            RowKeys.getUploadRows(range),
            RowKeys.getPartRows(range))
        .forEach(table -> table.forEachRow(truth.store, rows::put));
    return rows;
  }

  /** Reads the blobs of {@code range} without the back references. */
  void collectBlobs(KeyRange range, Set<BlobRef> blobs) {
    ScanRequest request = new ScanRequest(id, range, true, 0);
    while (!request.range().isEmpty()) {
      ScanPage page = RangeRows.scanPage(truth.store, request, 0);
      blobs.addAll(page.blobs());
      request =
          new ScanRequest(
              id,
              new KeyRange(page.end(), range.end()),
              true,
              page.sequenceLimit(),
              page.lastPartRow());
    }
  }
}
