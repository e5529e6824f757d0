package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.LeaderMonitor;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.raft.jraft.storage.SegmentLogStorage;
import dev.tessera.raft.jraft.storage.VerifyingSnapshotStorage;
import dev.tessera.raft.jraft.storage.VoteStorage;
import dev.tessera.raft.jraft.support.PeerIds;
import java.time.Duration;

/** The JRaft settings of one replica. */
final class ReplicaOptions extends NodeOptions {
  /** Fewer than the slots of JRaft's queues, so that none of them blocks an event loop. */
  static final int MAX_PENDING_PROPOSALS = 1024;

  static final int QUEUE_SLOTS = 4 * MAX_PENDING_PROPOSALS;

  private static final int MAX_VOTE_RETRY_JITTER_MILLIS = 200;
  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 6;

  /** With {@link #MAX_APPEND_BYTES}, bounds the bytes that a heartbeat can queue behind. */
  private static final int MAX_APPENDS_IN_FLIGHT = 16;

  private static final int MAX_APPEND_BYTES = 256 << 10;
  private static final int MAX_BYTES_PER_FSYNC = 4 << 20;

  /** The longest RPC timeout. {@link SnapshotTransfers} ends a copy that makes no progress. */
  private static final Duration SNAPSHOT_INSTALLATION_TIMEOUT = Duration.ofDays(1);

  private static final int MAX_CALLBACK_THREADS = 6;

  final OutboundTransport transport;
  final VerifyingSnapshotStorage snapshotStorage;
  private final LeaderMonitor leaderMonitor;

  ReplicaOptions(
      ReplicaDisk disk,
      ReplicaFailure failure,
      SegmentLogStorage logStorage,
      RocksDbStore store,
      StateMachineDriver<?> driver,
      OutboundTransport transport,
      LeaderMonitor leaderMonitor) {
    this.leaderMonitor = leaderMonitor;
    this.transport = transport;
    setFsm(driver);
    setInitialConf(
        new Configuration(
            disk.getRecord().initialVoters().stream().map(PeerIds::toPeerId).toList()));
    setSnapshotUri(disk.getSnapshotDirectory().toString());
    setSnapshotIntervalSecs(0);
    setElectionTimeoutMs(LeaderMonitor.MIN_ELECTION_TIMEOUT_MILLIS);
    setRpcInstallSnapshotTimeout(Math.toIntExact(SNAPSHOT_INSTALLATION_TIMEOUT.toMillis()));
    setRpcProcessorThreadPoolSize(MAX_CALLBACK_THREADS);
    setTimerPoolSize(1);
    snapshotStorage = new VerifyingSnapshotStorage(getSnapshotUri(), getRaftOptions(), store);
    setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions options) {
            return logStorage;
          }

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return snapshotStorage;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return new VoteStorage(disk, failure);
          }
        });
    RaftOptions raft = getRaftOptions();
    raft.setSyncMeta(true); // Syncs a snapshot's file list and directory before its rename.
    raft.setMaxElectionDelayMs(MAX_VOTE_RETRY_JITTER_MILLIS);
    raft.setElectionHeartbeatFactor(HEARTBEATS_PER_ELECTION_TIMEOUT);
    raft.setDisruptorBufferSize(QUEUE_SLOTS);
    raft.setMaxReplicatorInflightMsgs(MAX_APPENDS_IN_FLIGHT);
    raft.setMaxBodySize(MAX_APPEND_BYTES);
    raft.setMaxAppendBufferSize(MAX_BYTES_PER_FSYNC);
  }

  /** JRaft reads this whenever it decides whether to request or grant a pre-vote. */
  @Override
  public int getElectionTimeoutMs() {
    return leaderMonitor.getElectionTimeoutMillis();
  }

  /** A leader steps down after this time without a majority. No read relies on the lease. */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return leaderMonitor.getQuorumTimeoutMillis();
  }
}
