package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.tessera.raft.identity.DiskReport;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.List;

/**
 * One JRaft request or response, with the facts that detect a rolled-back or slow disk.
 *
 * @param generation the report about the two nodes
 * @param replica the report about the two replicas
 * @param diskCondition the state of the sender's disk
 * @param appliedIndex a lower bound on the last index that the sender has applied
 * @param abstaining whether the sender is being rebuilt, and so cannot be elected
 */
record Envelope(
    String groupName,
    NodeRef sender,
    int receiverId,
    DiskReport generation,
    DiskReport replica,
    DiskHealth.Condition diskCondition,
    Payload payload,
    long appliedIndex,
    boolean abstaining) {
  /** One connection carries all of a group's requests to a peer, which keeps them in order. */
  static final RpcMethod<Envelope, Envelope> CALL =
      RpcMethod.of(1, "raft.call", Envelope.class, Envelope.class);

  static final RpcMethod<Payload, Payload> READ_SNAPSHOT_FILE =
      RpcMethod.of(2, "raft.readSnapshotFile", Payload.class, Payload.class).onBulkLane();

  /** A protobuf message, and the index of its type. */
  record Payload(int type, byte[] bytes) {
    /** The order is part of the wire format. */
    private static final List<Parser<? extends Message>> PARSERS =
        List.of(
            AppendEntriesRequest.parser(),
            AppendEntriesResponse.parser(),
            RequestVoteRequest.parser(),
            RequestVoteResponse.parser(),
            InstallSnapshotRequest.parser(),
            InstallSnapshotResponse.parser(),
            TimeoutNowRequest.parser(),
            TimeoutNowResponse.parser(),
            ReadIndexRequest.parser(),
            ReadIndexResponse.parser(),
            GetFileRequest.parser(),
            GetFileResponse.parser(),
            ErrorResponse.parser());

    static Payload of(Message message) {
      return new Payload(PARSERS.indexOf(message.getParserForType()), message.toByteArray());
    }

    Message parseMessage() {
      if (type < 0 || type >= PARSERS.size()) {
        throw new RpcException(RpcException.Code.INVALID, "Unknown Raft message type=" + type);
      }
      try {
        return PARSERS.get(type).parseFrom(bytes);
      } catch (InvalidProtocolBufferException exception) {
        throw new RpcException(RpcException.Code.INVALID, "Malformed Raft message of type=" + type);
      }
    }
  }
}
