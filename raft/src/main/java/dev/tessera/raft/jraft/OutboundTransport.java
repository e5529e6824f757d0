package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.tessera.raft.LeaderMonitor;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.raft.jraft.storage.SegmentLogStorage;
import dev.tessera.raft.jraft.storage.VerifyingSnapshotStorage;
import dev.tessera.raft.jraft.storage.VoteRecord;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one replica's requests. JRaft asks about connections while it holds the node lock, so they
 * always count as open: the RPC client connects on demand and reports a failure asynchronously.
 */
final class OutboundTransport {
  /** The first initial voter leads a new group if it starts in time, which spreads the leaders. */
  private static final long FIRST_INITIAL_VOTER_PRIORITY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long startNanos = System.nanoTime();
  private final ReplicaNode node;
  private final HostResources host;
  private final SegmentLogStorage logStorage;
  private final ReplicaDisk disk;
  private final ReplicaFailure failure;
  private final RollbackGuard guard;
  private final Followers followers;
  private final LeaderMonitor leaderMonitor;
  private final Runnable onSnapshotRejected;

  OutboundTransport(
      ReplicaNode node,
      HostResources host,
      ReplicaDisk disk,
      SegmentLogStorage logStorage,
      ReplicaFailure failure,
      RollbackGuard guard,
      Followers followers,
      LeaderMonitor leaderMonitor,
      Runnable onSnapshotRejected) {
    this.onSnapshotRejected = onSnapshotRejected;
    this.leaderMonitor = leaderMonitor;
    this.logStorage = logStorage;
    this.node = node;
    this.host = host;
    this.disk = disk;
    this.failure = failure;
    this.guard = guard;
    this.followers = followers;
  }

  void sendRequest(String address, Message request, InvokeCallback callback, long minTimeoutMillis)
      throws RemotingException {
    if (failure.hasFailed() || (request instanceof RequestVoteRequest vote && !canCampaign(vote))) {
      throw new RemotingException("The replica has failed or must not campaign yet");
    }
    if (request instanceof ReadIndexRequest && disk.precedesAcceptance(disk.getRecord().term())) {
      throw new RemotingException("The replica may have applied entries that the leader lacks");
    }
    long timeoutMillis =
        (request instanceof RequestVoteRequest vote && !vote.getPreVote()
                ? Math.max(minTimeoutMillis, PendingVotes.computeTimeoutMillis(vote))
                : minTimeoutMillis)
            + host.client().getFailureDetector().getStarvationMarginMillis();
    // Encode now: JRaft recycles the request's buffer.
    Supplier<CompletableFuture<Message>> call;
    if (request instanceof GetFileRequest
        && !host.diskHealth()
            .admitSnapshotRequest(
                node.getGroupId(),
                VerifyingSnapshotStorage.unescapeAddress(address),
                disk.getRecord().term())) {
      call =
          () ->
              CompletableFuture.failedFuture(
                  new RpcException(
                      RpcException.Code.UNAVAILABLE,
                      "The disk has no room for a snapshot of group=" + node.getGroupId()));
    } else if (request instanceof GetFileRequest) {
      Envelope.Payload payload = Envelope.Payload.of(request);
      call =
          () ->
              host.client()
                  .call(
                      VerifyingSnapshotStorage.unescapeAddress(address),
                      Envelope.READ_SNAPSHOT_FILE,
                      payload,
                      timeoutMillis)
                  .thenApply(OutboundTransport::unwrapFileResponse);
    } else {
      long appendCountAtSend = leaderMonitor.getAppendCount();
      Envelope envelope = guard.wrapMessage(request, PeerIds.parseNodeId(getReceiver(request)));
      call =
          () -> {
            CompletableFuture<Message> result =
                host.client()
                    .call(address, Envelope.CALL, envelope, timeoutMillis)
                    .thenApply(response -> unwrapResponse(request, response, appendCountAtSend));
            if (request instanceof InstallSnapshotRequest install) {
              host.snapshotTransfers().trackInstallation(install.getUri(), result);
            }
            return result;
          };
    }

    InvokeCallback receiver =
        request instanceof RequestVoteRequest vote && !vote.getPreVote()
            ? trackVote(vote.getTerm(), address, callback)
            : callback;
    host.scheduler()
        .execute(() ->
            call.get()
                .whenComplete((response, error) ->
                    deliverResult(
                        canCompleteWithoutDisk(request, response)
                            ? Runnable::run
                            : callback.executor(),
                        receiver,
                        response,
                        error)));
  }

  /** Records a vote request, and returns a callback that also records its result. */
  private InvokeCallback trackVote(long term, String address, InvokeCallback callback) {
    node.pendingVotes.recordRequest(term, address);
    return (response, error) -> {
      try {
        callback.complete(response, error);
      } finally {
        node.pendingVotes.recordResult(term, address, (Message) response);
      }
    };
  }

  /**
   * A leader cannot serve before it has applied its log, so a replica with a backlog lets another
   * start the election.
   */
  private boolean canCampaign(RequestVoteRequest request) {
    VoteRecord record = disk.getRecord();
    boolean yieldsToFirstInitialVoter =
        record.term() == 0
            && record.initialVoters().indexOf(host.identity().getSelf()) > 0
            && System.nanoTime() - startNanos < FIRST_INITIAL_VOTER_PRIORITY_NANOS;
    return disk.canVote()
        && guard.isDiskVerified()
        && !yieldsToFirstInitialVoter
        && !(request.getPreVote() && node.isApplying());
  }

  /**
   * Such a callback runs on the event loop, since a thread hand-off would delay the commit. Any
   * other may sync the vote file or read the log, which would stall the heartbeats of every group.
   */
  private boolean canCompleteWithoutDisk(Message request, @Nullable Message response) {
    return request instanceof AppendEntriesRequest append
        && response instanceof AppendEntriesResponse result
        && result.getSuccess()
        && result.getTerm() == append.getTerm()
        && logStorage.isInMemoryFrom(append.getPrevLogIndex() + append.getEntriesCount());
  }

  private Message unwrapResponse(Message request, Envelope envelope, long appendCountAtSend) {
    if (!guard.admitMessage(envelope)) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "One of the two replicas has lost data or has an unverified disk");
    }
    // JRaft would count the grant of a replica that wakes from a pause, and depose a working
    // leader.
    if (request instanceof RequestVoteRequest vote
        && vote.getPreVote()
        && leaderMonitor.getAppendCount() != appendCountAtSend) {
      throw new RpcException(
          RpcException.Code.ABORTED, "A leader has sent an append request since the pre-vote");
    }
    Message response = envelope.payload().parseMessage();
    if (request instanceof AppendEntriesRequest append
        && response instanceof AppendEntriesResponse result) {
      followers.recordResponse(envelope, append, result);
    }
    if (request instanceof InstallSnapshotRequest
        && response instanceof ErrorResponse error
        && error.getErrorCode() == VerifyingSnapshotStorage.DAMAGED_DOWNLOAD.getNumber()) {
      onSnapshotRejected.run();
    }
    return response;
  }

  /** JRaft would take the sender's I/O error for one of this disk, and stop this replica. */
  private static Message unwrapFileResponse(Envelope.Payload payload) {
    Message response = payload.parseMessage();
    return response instanceof ErrorResponse error
            && error.getErrorCode() == RaftError.EIO.getNumber()
        ? error.toBuilder()
            .setErrorCode(VerifyingSnapshotStorage.DAMAGED_DOWNLOAD.getNumber())
            .build()
        : response;
  }

  private static void deliverResult(
      Executor executor,
      InvokeCallback callback,
      @Nullable Message response,
      @Nullable Throwable error) {
    Runnable delivery =
        () -> callback.complete(response, error == null ? null : Futures.unwrap(error));
    try {
      executor.execute(delivery);
    } catch (RejectedExecutionException nodeStopped) {
      delivery.run();
    }
  }

  private static String getReceiver(Message request) {
    return switch (request) {
      case AppendEntriesRequest append -> append.getPeerId();
      case RequestVoteRequest vote -> vote.getPeerId();
      case InstallSnapshotRequest install -> install.getPeerId();
      case TimeoutNowRequest timeoutNow -> timeoutNow.getPeerId();
      case ReadIndexRequest readIndex -> readIndex.getPeerId();
      default -> throw new IllegalArgumentException("Unexpected request=" + request.getClass());
    };
  }
}
