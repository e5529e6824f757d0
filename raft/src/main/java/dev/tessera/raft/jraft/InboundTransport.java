package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.protobuf.Message;
import dev.tessera.raft.LeaderMonitor;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.raft.jraft.storage.SegmentLogStorage;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.raft.jraft.support.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes requests to one replica: on the event loop if JRaft's handler cannot block, else on a
 * pool.
 */
final class InboundTransport implements AutoCloseable {
  private static final int MAX_QUEUED_REQUESTS = 256;
  private static final int MAX_ELECTION_THREADS = 8;

  /** Applied entries stay in memory until the end of their batch, which can double this. */
  static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  private final ReplicaNode node;
  private final CommitNoticeLimiter commitNotices;
  private final VoteRequestAdapter voteAdapter;
  private final SegmentLogStorage logStorage;
  private final ReplicaDisk disk;
  private final RollbackGuard guard;
  private final LeaderMonitor leaderMonitor;
  private final AbandonedLogDetector abandonedLog;

  /** Keeps appends in order. */
  private final ExecutorService appendExecutor;

  /** Votes wait for the disk, and a snapshot installation occupies a thread until it ends. */
  private final ExecutorService electionExecutor;

  private final AtomicInteger queuedAppendCount = new AtomicInteger();

  InboundTransport(
      ReplicaNode node,
      ReplicaDisk disk,
      SegmentLogStorage logStorage,
      RollbackGuard guard,
      LeaderMonitor leaderMonitor,
      ReplicaFailure failure) {
    abandonedLog = new AbandonedLogDetector(node, disk, failure);
    this.leaderMonitor = leaderMonitor;
    this.logStorage = logStorage;
    this.node = node;
    commitNotices = new CommitNoticeLimiter(node);
    voteAdapter = new VoteRequestAdapter(node, logStorage);
    this.disk = disk;
    this.guard = guard;
    appendExecutor = Threads.createPool("raft-append-" + node.getGroupId(), 1, MAX_QUEUED_REQUESTS);
    electionExecutor =
        Threads.createPool(
            "raft-election-" + node.getGroupId(), MAX_ELECTION_THREADS, MAX_QUEUED_REQUESTS);
  }

  CompletableFuture<Envelope> handleRequest(Envelope envelope) {
    Reply reply = new Reply(envelope.sender().id());
    if (!guard.admitMessage(envelope)) {
      reply.sendError("One of the two replicas has lost data or has an unverified disk");
      return reply.envelope;
    }
    Message request = envelope.payload().parseMessage();
    if (request instanceof RequestVoteRequest vote && vote.getPreVote()) {
      node.pendingVotes.recordPreVote(envelope.sender().address());
    }
    Runnable dispatch = () -> dispatchRequest(request, reply);
    try {
      if (request instanceof AppendEntriesRequest append) {
        if (append.getTerm() >= disk.getRecord().term()) {
          leaderMonitor.recordAppend(envelope.sender(), append.getTerm());
        }
        if (!canAppendWithoutDisk(append) || !node.tryRunLocked(dispatch)) {
          enqueueAppend(dispatch);
        }
      } else {
        (request instanceof ReadIndexRequest ? appendExecutor : electionExecutor).execute(dispatch);
      }
    } catch (RejectedExecutionException queueFull) {
      reply.sendError("The replica is closed or has too many queued requests");
    }
    return reply.envelope;
  }

  /** The handler syncs the vote file for a new term, and reads the entry before the new ones. */
  private boolean canAppendWithoutDisk(AppendEntriesRequest append) {
    return queuedAppendCount.get() == 0
        && append.getTerm() == disk.getRecord().term()
        && logStorage.isInMemoryFrom(append.getPrevLogIndex());
  }

  private void enqueueAppend(Runnable dispatch) {
    appendExecutor.execute(() -> {
      dispatch.run();
      queuedAppendCount.decrementAndGet();
    });
    queuedAppendCount.incrementAndGet();
  }

  private void dispatchRequest(Message request, Reply reply) {
    if ((request instanceof RequestVoteRequest || request instanceof TimeoutNowRequest)
        && !disk.canVote()) {
      reply.sendError("The replica is being rebuilt and abstains from elections");
      return;
    }
    try {
      if (request instanceof AppendEntriesRequest append && mustWaitForApply(append)) {
        reply.sendError("The replica has too many committed entries to apply");
        return;
      }
      // The election timer of a voter runs while it, or another voter, stores the vote.
      if (request instanceof RequestVoteRequest vote
          && vote.getPreVote()
          && node.isAwaitingVotes()) {
        reply.sendError("The replica is a candidate with unanswered vote requests");
        return;
      }
      if (request instanceof RequestVoteRequest vote
          && vote.getPreVote()
          && hasPriorityOver(vote)) {
        reply.sendError("The replica is a candidate with an equal log and a lower node ID");
        return;
      }
      if (!abandonedLog.admitRequest(request)) {
        reply.sendError("The replica has committed entries that an operator has abandoned");
        return;
      }
      Message response = callHandler(request, new RpcRequestClosure(reply));
      abandonedLog.checkResponse(request, response);
      if (response != null) {
        reply.sendResponse(response);
      }
    } catch (RuntimeException exception) {
      reply.sendError(exception.toString());
    }
  }

  /** JRaft's leader would grant pre-votes until its first quorum check. */
  private boolean hasPriorityOver(RequestVoteRequest candidate) {
    return node.getNodeState() == State.STATE_LEADER
        || leaderMonitor.contestPreVote(
            PeerIds.parseNodeId(candidate.getServerId()), candidate.getLastLogIndex());
  }

  /**
   * JRaft keeps appended entries in memory until they are applied. Its own limit also counts
   * entries that can only commit after a further append, and then rejects that append forever.
   */
  private boolean mustWaitForApply(AppendEntriesRequest append) {
    if (append.getEntriesCount() == 0) {
      return false;
    }
    long appliedIndex = node.getAppliedIndex();
    return Math.min(append.getCommittedIndex(), append.getPrevLogIndex()) > appliedIndex
        && logStorage.getLog().countBytesAfter(appliedIndex) > MAX_UNAPPLIED_BYTES;
  }

  /** Returns the response, or null if JRaft will pass it to {@code done}. */
  private @Nullable Message callHandler(Message request, RpcRequestClosure done) {
    return switch (request) {
      case AppendEntriesRequest append ->
          node.handleAppendEntriesRequest(commitNotices.limitCommitIndex(append), done);
      case RequestVoteRequest vote ->
          vote.getPreVote()
              ? node.handlePreVoteRequest(voteAdapter.adaptRequest(vote))
              : node.handleRequestVoteRequest(voteAdapter.adaptRequest(vote));
      case InstallSnapshotRequest install -> node.handleInstallSnapshot(install, done);
      case TimeoutNowRequest timeoutNow -> node.handleTimeoutNowRequest(timeoutNow, done);
      case ReadIndexRequest readIndex -> {
        node.handleReadIndexRequest(
            readIndex,
            new RpcResponseClosureAdapter<>() {
              @Override
              public void run(Status status) {
                if (getResponse() == null) {
                  done.run(status);
                } else {
                  done.sendResponse(getResponse());
                }
              }
            });
        yield null;
      }
      default -> throw new IllegalArgumentException("Unexpected request=" + request.getClass());
    };
  }

  /** Rejects new requests and waits for the running ones. */
  @Override
  public void close() {
    appendExecutor.close();
    electionExecutor.close();
  }

  private final class Reply implements RpcContext {
    final CompletableFuture<Envelope> envelope = new CompletableFuture<>();
    private final int receiverId;

    Reply(int receiverId) {
      this.receiverId = receiverId;
    }

    @Override
    public void sendResponse(Object response) {
      envelope.complete(guard.wrapMessage((Message) response, receiverId));
    }

    void sendError(String message) {
      sendResponse(
          ErrorResponse.newBuilder()
              .setErrorCode(RaftError.EBUSY.getNumber())
              .setErrorMsg(message)
              .build());
    }

    @Override
    public @Nullable Connection getConnection() {
      return null;
    }

    @Override
    public String getRemoteAddress() {
      return "nodeId=" + receiverId;
    }
  }
}
