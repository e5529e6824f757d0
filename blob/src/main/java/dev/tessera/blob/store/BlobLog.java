package dev.tessera.blob.store;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.blob.store.BlobIndex.NewRecord;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.ResourceExhaustion;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends records to one segment after another, on its own thread. All appends that arrive during a
 * commit share the next one: one write and one fdatasync.
 *
 * <p>After a failed fdatasync the state of the file is unknown, and a retry could falsely succeed.
 * The log then acknowledges nothing more, and its thread ends with the exception, which halts a
 * node.
 */
public final class BlobLog implements AutoCloseable {
  /**
   * One blob to append.
   *
   * @param encodedBlob the verified {@link BlobRange} encoding, valid until the append completes
   * @param replaced the location to replace, or null to add the blob if it is absent
   */
  public record Entry(BlobRef blob, ByteBuffer encodedBlob, @Nullable BlobLocation replaced) {}

  /** What a log holds, and how it writes. */
  enum Purpose {
    /** Long commits with one write each keep up when the disk's latency rises. */
    SMALL(MAX_COMMIT_BYTES, MAX_COMMIT_BYTES),
    LARGE(MAX_APPEND_BYTES, DurableFiles.MAX_BULK_TRANSFER_BYTES),
    COPY(MAX_APPEND_BYTES, DurableFiles.MAX_BULK_TRANSFER_BYTES);

    private final int maxCommitBytes;
    private final int maxWriteBytes;

    Purpose(int maxCommitBytes, int maxWriteBytes) {
      this.maxCommitBytes = maxCommitBytes;
      this.maxWriteBytes = maxWriteBytes;
    }
  }

  private enum Kind {
    APPEND,
    SEAL,
    STOP
  }

  private record Request(
      Kind kind, List<Entry> entries, int length, CompletableFuture<Boolean> result) {}

  static final int MAX_COMMIT_BYTES = 16 << 20;

  /** The most bytes of records in one append. */
  static final int MAX_APPEND_BYTES = BlobRef.MAX_LENGTH + (64 << 10);

  private static final long IDLE_SECONDS = 10;
  private static final long MAX_QUEUED_BYTES = 96 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(BlobLog.class);

  private final Purpose purpose;
  private final SegmentFiles files;
  private final SpareFiles spares;
  private final BlobIndex index;
  private final DiskSpace space;
  private final AtomicInteger nextSegmentId;
  private final int segmentBytes;
  private final Counter commitCounter;
  private final Counter byteCounter;
  private final Thread thread;
  private final LinkedBlockingQueue<Request> queue = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final CommitPacer pacer = new CommitPacer(System.nanoTime());
  private final ByteBuffer buffer;
  private volatile boolean stopped;
  private @Nullable OpenSegment segment;
  private volatile int segmentId;
  private long nextCommitNanos = System.nanoTime();

  BlobLog(
      Purpose purpose,
      SegmentFiles files,
      SpareFiles spares,
      BlobIndex index,
      DiskSpace space,
      AtomicInteger nextSegmentId,
      int segmentBytes,
      MeterRegistry metrics) {
    this.purpose = purpose;
    this.files = files;
    this.spares = spares;
    this.index = index;
    this.space = space;
    this.nextSegmentId = nextSegmentId;
    this.segmentBytes = segmentBytes;
    buffer = SegmentFiles.allocateAligned(purpose.maxCommitBytes);
    String name = purpose.name().toLowerCase(Locale.ROOT);
    commitCounter = metrics.counter("tessera.blob.commits", "log", name);
    byteCounter = metrics.counter("tessera.blob.written.bytes", "log", name);
    metrics.gauge("tessera.blob.queued.bytes", Tags.of("log", name), queuedBytes);
    thread = Thread.ofPlatform().name("blob-log-" + name).daemon().start(this::runLog);
  }

  /**
   * Stores {@code entries} durably and indexes them. The result is false if the disk is full, and
   * fails with {@link RpcException} if the queue is full or the log has stopped. A lack of inodes
   * or file descriptors counts as a full disk for a copy, and as a failure for a new blob.
   */
  public CompletableFuture<Boolean> appendEntries(List<Entry> entries) {
    // One more byte, so that an empty append, which probes the disk, counts in the queue too.
    int length = 1;
    for (Entry entry : entries) {
      length += SegmentFormat.computeRecordLength(entry.blob().length());
    }
    if (length > MAX_APPEND_BYTES) {
      throw new IllegalArgumentException(
          "Append length=%d exceeds %d".formatted(length, MAX_APPEND_BYTES));
    }
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED, "Blob log has queuedBytes=" + queuedBytes));
    }
    return submitRequest(Kind.APPEND, entries, length);
  }

  public CommitPacer getPacer() {
    return pacer;
  }

  /** Seals the current segment if it has {@code id}, so that it can be compacted. */
  void sealSegment(int id) {
    if (id == segmentId) {
      submitRequest(Kind.SEAL, List.of(), 0).join();
    }
  }

  private CompletableFuture<Boolean> submitRequest(Kind kind, List<Entry> entries, int length) {
    Request request = new Request(kind, entries, length, new CompletableFuture<>());
    queuedBytes.addAndGet(length);
    queue.add(request);
    if (stopped) {
      rejectQueuedRequests();
    }
    return request.result();
  }

  private void runLog() {
    List<Request> group = new ArrayList<>();
    try {
      Request first;
      do {
        // Sleeping first spares a busy log the wake-up by the next request.
        TimeUnit.NANOSECONDS.sleep(nextCommitNanos - System.nanoTime());
        first = takeRequest();
        group.add(first);
        boolean stored = true;
        if (first.kind() == Kind.APPEND) {
          gatherAppends(group);
          long startNanos = System.nanoTime();
          files.getStalls().recordStart(startNanos);
          stored = commitGroup(group);
          files.getStalls().recordEnd(startNanos, System.nanoTime());
        } else {
          closeSegment();
        }
        for (Request request : group) {
          queuedBytes.addAndGet(-request.length());
          request.result().complete(stored);
        }
        group.clear();
      } while (first.kind() != Kind.STOP);
    } catch (IOException failure) {
      throw new UncheckedIOException("Blob log failed in segmentId=" + segmentId, failure);
    } catch (InterruptedException interruption) {
      throw new IllegalStateException("Blob log was interrupted", interruption);
    } finally {
      stopped = true;
      queue.addAll(group);
      rejectQueuedRequests();
    }
  }

  /** Waits for a request. An idle log frees the unused end of a reused file. */
  private Request takeRequest() throws IOException, InterruptedException {
    Request request = queue.poll(IDLE_SECONDS, TimeUnit.SECONDS);
    if (request != null) {
      return request;
    }
    if (segment != null) {
      segment.freeUnusedEnd();
    }
    return queue.take();
  }

  private void gatherAppends(List<Request> group) {
    int length = group.getFirst().length();
    for (Request next = queue.peek();
        next != null
            && next.kind() == Kind.APPEND
            && length + next.length() <= purpose.maxCommitBytes;
        next = queue.peek()) {
      length += next.length();
      group.add(queue.remove());
    }
  }

  /**
   * Returns false, and stores nothing, if the disk is full or no segment can be created. The latter
   * also fails the requests for new blobs.
   */
  private boolean commitGroup(List<Request> group) throws IOException {
    space.refreshUsableBytes();
    if (space.getFreeBytes() == 0 && !(space.hasRoomForCompaction() && replacesOnly(group))) {
      return false;
    }
    if (segment == null) {
      segmentId = nextSegmentId.getAndIncrement();
      try {
        segment = new OpenSegment(files, spares, segmentId);
      } catch (IOException failure) {
        if (!ResourceExhaustion.isCauseOf(failure)) {
          throw failure;
        }
        LOG.warn("Cannot create segmentId={}: {}", segmentId, failure.toString());
        if (purpose != Purpose.COPY) {
          // A gateway writes around a replica that fails, but not around a full one.
          RpcException error =
              new RpcException(
                  RpcException.Code.UNAVAILABLE, "Cannot create a segment: " + failure);
          group.forEach(request -> request.result().completeExceptionally(error));
        }
        return false;
      }
      // The next start can then notice the loss of this file, even if no record was indexed.
      index.addEmptySegment(segmentId);
    }
    List<NewRecord> records = fillBuffer(group, segment);
    int length = buffer.position();
    if (length < MAX_APPEND_BYTES / 2) {
      long nowNanos = System.nanoTime();
      nextCommitNanos = nowNanos + pacer.computeIntervalNanos(nowNanos);
    }
    try {
      segment.writeCommit(buffer, purpose.maxWriteBytes);
    } catch (IOException failure) {
      space.refreshUsableBytes();
      if (space.getFreeBytes() > 0) {
        throw failure;
      }
      LOG.warn("Disk filled during a write to segmentId={}", segmentId, failure);
      closeSegment();
      return false;
    }
    int startOffset = segment.getLength();
    segment.syncCommit(length);
    index.addCommit(
        new BlobIndex.Commit(segmentId, startOffset, segment.getLength(), false, records));
    commitCounter.increment();
    byteCounter.increment(buffer.position());
    if (segment.getLength() >= segmentBytes) {
      closeSegment();
    }
    return true;
  }

  private static boolean replacesOnly(List<Request> group) {
    return group.stream()
        .map(Request::entries)
        .allMatch(entries -> !entries.isEmpty() && entries.getFirst().replaced() != null);
  }

  private List<NewRecord> fillBuffer(List<Request> group, OpenSegment target) {
    List<NewRecord> records = new ArrayList<>();
    buffer.clear();
    for (Request request : group) {
      for (Entry entry : request.entries()) {
        BlobRef blob = entry.blob();
        int offset = target.getLength() + buffer.position();
        records.add(
            new NewRecord(
                blob,
                new BlobLocation(segmentId, offset, blob.length()),
                entry.replaced(),
                purpose == Purpose.COPY));
        SegmentFormat.writeRecord(blob, entry.encodedBlob(), target.getSalt(), buffer);
      }
    }
    SegmentFormat.writePadding(buffer);
    return records;
  }

  private void closeSegment() throws IOException {
    if (segment != null) {
      int length = segment.getLength();
      segment.close();
      segment = null;
      index.addCommit(new BlobIndex.Commit(segmentId, length, length, true, List.of()));
    }
  }

  private void rejectQueuedRequests() {
    for (Request request = queue.poll(); request != null; request = queue.poll()) {
      request
          .result()
          .completeExceptionally(
              new RpcException(RpcException.Code.UNAVAILABLE, "Blob log has stopped"));
    }
  }

  /** Commits what is queued, seals the segment and waits for the thread. */
  @Override
  public void close() {
    submitRequest(Kind.STOP, List.of(), 0);
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
