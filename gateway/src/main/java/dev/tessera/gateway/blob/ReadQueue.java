package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerLatencies;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchQueue;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Batches one batch loop's reads of one size class from one storage node, and hedges them when the
 * node takes several times longer than reads usually do.
 */
final class ReadQueue {
  /** One range to read, and the receiver of what becomes of it at this node. */
  interface Read {
    BlobRange getRange();

    /** Returns whether {@link #markUncached} has been called. */
    boolean isUncached();

    /** Notes that a node with a slow disk does not have the blob in its cache. */
    void markUncached();

    /** Receives the verified bytes of the range, and releases them. */
    void handleData(ByteBuf data);

    /** Receives the reason for which there are no bytes; null if the node did not respond. */
    void handleMiss(@Nullable ReadStatus status);

    /** Called at each tick while the request is overdue, until it returns true. */
    boolean sendHedge();

    /** Called when the read leaves the queue of an overdue {@code node} without being sent. */
    void rerouteFromNode(NodeRef node);
  }

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** This limits a batch to 128 reads. */
  private static final int MIN_READ_WEIGHT = MAX_BATCH_BYTES / 128;

  private static final int MAX_FULL_BATCHES_IN_FLIGHT = 4;

  private final RpcClient client;
  private final NodeRef node;
  private final RpcMethod<ReadBlobs, ReadResult> method;
  private final HedgePolicy policy;
  private final PeerLatencies latencies;
  private final Scheduler scheduler;

  /** Small blobs, which a node returns from its cache even while its disk is stalled. */
  private final BatchQueue<Read> cacheQueue;

  /** The reads that wait for the node's disk. */
  private final BatchQueue<Read> diskQueue;

  ReadQueue(
      BatchLoop loop,
      RpcClient client,
      NodeRef node,
      RpcMethod<ReadBlobs, ReadResult> method,
      HedgePolicy policy,
      PeerLatencies latencies) {
    this.latencies = latencies;
    this.scheduler = loop.getScheduler();
    this.client = client;
    this.node = node;
    this.method = method;
    this.policy = policy;
    cacheQueue = createQueue(loop, false);
    diskQueue = createQueue(loop, true);
  }

  private BatchQueue<Read> createQueue(BatchLoop loop, boolean waitsForDisk) {
    return new BatchQueue<>(
        loop,
        new BatchQueue.Kind(
            method.lane() == RpcMethod.Lane.BULK ? "largeBlobReads" : "blobReads",
            /* hasWrites= */ false,
            MAX_BATCH_BYTES,
            MAX_FULL_BATCHES_IN_FLIGHT),
        read -> Math.max(MIN_READ_WEIGHT, read.getRange().getEncodedLength()),
        reads -> new Batch(reads, waitsForDisk).sendRequest());
  }

  void addRead(Read read) {
    (read.getRange().blob().isSmall() && !read.isUncached() ? cacheQueue : diskQueue).add(read);
  }

  private final class Batch {
    private final List<Read> reads;
    private final boolean waitsForDisk;
    private final long startMillis = scheduler.getMillis();

    Batch(List<Read> reads, boolean waitsForDisk) {
      this.waitsForDisk = waitsForDisk;
      this.reads = reads;
    }

    CompletableFuture<?> sendRequest() {
      CompletableFuture<?> call = readRanges();
      List<Read> unhedgedReads = new ArrayList<>(reads);
      policy.watchCall(
          node,
          call,
          () -> {
            boolean hedged = unhedgedReads.removeIf(Read::sendHedge);
            (waitsForDisk ? diskQueue : cacheQueue)
                .drain()
                .forEach(read -> read.rerouteFromNode(node));
            return hedged;
          });
      return call;
    }

    private CompletableFuture<?> readRanges() {
      BlobRange first = reads.getFirst().getRange();
      if (reads.size() > 1 || first.blob().isSmall()) {
        return readVerifiedRanges();
      }
      CompletableFuture<Void> finished = new CompletableFuture<>();
      Futures.onComplete(
          client.call(
              node.address(),
              BlobRpc.READ_UNVERIFIED_RANGE,
              first,
              HedgePolicy.CALL_TIMEOUT_MILLIS),
          payload -> handleUnverifiedRange(payload).whenComplete((_, _) -> finished.complete(null)),
          _ -> {
            failReads();
            finished.complete(null);
          });
      return finished;
    }

    private CompletableFuture<?> handleUnverifiedRange(RawPayload payload) {
      Read read = reads.getFirst();
      BlobRange range = read.getRange();
      ByteBuf encoded = payload.bytes();
      if (encoded.readableBytes() != range.getEncodedLength()
          || !range.verify(encoded.nioBuffer())) {
        encoded.release();
        return readVerifiedRanges();
      }
      read.handleData(encoded.slice(range.getChecksumsLength(), range.getDataLength()));
      return completedFuture(null);
    }

    private CompletableFuture<?> readVerifiedRanges() {
      List<BlobRange> ranges = new ArrayList<>(reads.size());
      reads.forEach(read -> ranges.add(read.getRange()));
      CompletableFuture<ReadResult> call =
          client.call(
              node.address(),
              method,
              new ReadBlobs(ranges, waitsForDisk),
              HedgePolicy.CALL_TIMEOUT_MILLIS);
      Futures.onComplete(call, this::handleResult, _ -> failReads());
      return call;
    }

    private void failReads() {
      reads.forEach(read -> read.handleMiss(null));
    }

    private void handleResult(ReadResult result) {
      if (!waitsForDisk) {
        latencies.recordLatency(node, scheduler.getMillis() - startMillis);
      }
      ByteBuf payload = result.payload();
      for (int index = 0; index < reads.size(); index++) {
        Read read = reads.get(index);
        BlobRange range = read.getRange();
        ByteBuf encoded = payload.readSlice(range.getEncodedLength());
        ReadStatus status = result.statuses().get(index);
        if (status == ReadStatus.DISK_BUSY) {
          read.markUncached();
          addRead(read);
        } else if (status != ReadStatus.FOUND) {
          read.handleMiss(status);
        } else if (range.verify(encoded.nioBuffer())) {
          read.handleData(encoded.retainedSlice(range.getChecksumsLength(), range.getDataLength()));
        } else {
          read.handleMiss(ReadStatus.CORRUPT);
        }
      }
      payload.release();
    }
  }
}
