package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.WriteSet;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.StateMachine;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.raft.jraft.storage.SnapshotVerifier;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.rpc.NodeRef;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link StateMachine} and its store on JRaft's apply thread. */
final class StateMachineDriver<R> extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);

  private final ReplicaNode node;
  private final String groupName;
  private final NodeRef self;
  private final StateMachine<R> stateMachine;
  private final RocksDbStore store;
  private final ReplicaDisk disk;
  private final ReplicaFailure failure;
  private final ComparisonReplica comparison;
  private final ReplicaEraser eraser;
  private final Executor checkpointExecutor;
  private final Counter leaderStarts;
  private final Counter snapshotInstallations;

  /** The term in which this replica leads, or 0. */
  private volatile long leaderTerm;

  private volatile @Nullable NodeRef leader;
  private volatile List<NodeRef> voters;
  private volatile long snapshotIndex;

  StateMachineDriver(
      ReplicaNode node,
      NodeRef self,
      StateMachine<R> stateMachine,
      RocksDbStore store,
      ReplicaDisk disk,
      ReplicaFailure failure,
      ComparisonReplica comparison,
      ReplicaEraser eraser,
      Executor checkpointExecutor,
      MeterRegistry meters) {
    leaderStarts = meters.counter("tessera.raft.leader.starts");
    snapshotInstallations = meters.counter("tessera.raft.snapshot.installations");
    this.node = node;
    groupName = node.getGroupId();
    this.self = self;
    this.stateMachine = stateMachine;
    this.store = store;
    this.disk = disk;
    this.failure = failure;
    this.comparison = comparison;
    this.eraser = eraser;
    this.checkpointExecutor = checkpointExecutor;
    voters = disk.getRecord().initialVoters();
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  @Nullable NodeRef getLeader() {
    return leader;
  }

  List<NodeRef> getVoters() {
    return voters;
  }

  long getSnapshotIndex() {
    return snapshotIndex;
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      if (!failure.tryRun(() -> applyEntry(entries))) {
        entries.setErrorAndRollback(1, new Status(RaftError.EIO, "The replica has failed"));
        return;
      }
    }
  }

  @SuppressWarnings("unchecked") // Only JraftReplica<R> attaches a closure to an entry.
  private void applyEntry(Iterator entries) throws IOException {
    ByteBuffer data = entries.getData();
    // The store can be ahead of the snapshot. An empty entry is a no-op from Membership.
    if (entries.getIndex() > store.getAppliedIndex() && data.hasRemaining()) {
      byte[] entry = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(data));
      if (entry[0] == ComparisonEntry.PREFIX) {
        comparison.applyEntry(entries.getIndex(), ComparisonEntry.decodeEntry(entry));
        return;
      }
      long cleanedMillis = stateMachine.getCleanedBeforeMillis();
      R result = stateMachine.apply(entries.getIndex(), entries.getTerm(), entry);
      if (stateMachine.getCleanedBeforeMillis() < cleanedMillis) {
        eraser.followLoweredTime();
      }
      if (entries.done() != null) {
        ((Proposal<R>) entries.done()).result.complete(result);
      }
    }
  }

  /** The checkpoint flushes the memtable, so it runs beside the apply thread and may be newer. */
  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long index = writer.getCurrentMeta().getLastIncludedIndex();
    failure.tryRun(() -> store.write(new WriteSet(), Math.max(index, store.getAppliedIndex())));
    checkpointExecutor.execute(() -> {
      if (failure.tryRun(() -> saveSnapshot(writer))) {
        snapshotIndex = index;
        done.run(Status.OK());
      } else {
        done.run(new Status(RaftError.EIO, "The replica has failed"));
      }
    });
  }

  private void saveSnapshot(SnapshotWriter writer) throws IOException {
    Path directory = Path.of(writer.getPath());
    store.createCheckpoint(directory).forEach(writer::addFile);
    DurableFiles.replaceFile(
        directory.resolve(SnapshotVerifier.META_COPY_FILE), writer.getCurrentMeta().toByteArray());
    writer.addFile(SnapshotVerifier.META_COPY_FILE);
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    // JRaft closes the reader only at its start, and keeps a snapshot for as long as one is open.
    boolean isDownload = node.getNodeState() != State.STATE_UNINITIALIZED;
    return failure.tryRun(() -> {
      loadSnapshot(reader);
      if (isDownload) {
        reader.close();
      }
    });
  }

  private void loadSnapshot(SnapshotReader reader) throws IOException {
    SnapshotMeta meta = reader.load();
    SnapshotVerifier.verifyMeta(Path.of(reader.getPath()), meta);
    long index = meta.getLastIncludedIndex();
    if (store.getAppliedIndex() < index) {
      comparison.prepareSnapshotInstallation();
      eraser.resetProgress();
      store.installCheckpoint(Path.of(reader.getPath()), reader.listFiles());
      SnapshotVerifier.verifyAppliedIndex(meta, store.getAppliedIndex());
      stateMachine.restore(store);
      // A pass may have started with the replaced rows.
      eraser.resetProgress();
      snapshotInstallations.increment();
      LOG.info("Installed the snapshot of group={} at index={}", groupName, index);
    }
    snapshotIndex = index;
    setVoters(meta.getPeersList().stream().map(PeerId::parsePeer).toList());
    disk.recordDurableEntry(new LogId(index, meta.getLastIncludedTerm()));
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    setVoters(configuration.getPeers());
  }

  private void setVoters(List<PeerId> peers) {
    voters = peers.stream().map(PeerIds::toNodeRef).toList();
    failure.tryRun(() -> disk.storeHasPeers(!voters.equals(List.of(self))));
  }

  @Override
  public void onLeaderStart(long term) {
    failure.tryRun(() -> {
      // JRaft reports no configuration that a VoterReset has set. A new leader has just committed
      // it.
      setVoters(node.getCurrentConf().getPeers());
      leaderTerm = term;
      leader = self;
      leaderStarts.increment();
      LOG.info("Leading group={} in term={}", groupName, term);
      stateMachine.onLeaderStart(term);
    });
  }

  /** JRaft also calls this for a leader that never committed its first entry. */
  @Override
  public void onLeaderStop(Status status) {
    if (leaderTerm != 0) {
      LOG.info("No longer leading group={}: {}", groupName, status.getErrorMsg());
      leaderTerm = 0;
      leader = null;
      try {
        stateMachine.onLeaderStop();
      } catch (RuntimeException exception) {
        failure.report(exception);
      }
    }
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    leader = PeerIds.toNodeRef(context.getLeaderId());
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    leader = null;
  }

  @Override
  public void onError(RaftException exception) {
    failure.report(exception);
  }
}
