package dev.tessera.blob.store;

import static dev.tessera.blob.store.SegmentState.SHARED;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.blob.store.BlobIndex.NewRecord;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.ResourceExhaustion;
import dev.tessera.disk.WriteStalls;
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
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends records to segments, on its own thread. All appends that arrive during a commit may share
 * the next one: one write and one fdatasync, so always in one segment. That is the segment of a
 * volume if the log's {@link Purpose} allows it, and otherwise the shared one.
 *
 * <p>After a failed fdatasync the state of the file is unknown, and a retry could falsely succeed.
 * The log then acknowledges nothing more, and its thread ends with the exception, which closes the
 * disk or halts the node.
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
    /**
     * Writes only shared segments. Long commits with one write each keep up when the disk's latency
     * rises.
     */
    SMALL(MAX_COMMIT_BYTES, MAX_COMMIT_BYTES),
    /** Writes a volume's segment, unless the commit is short and a shared one would be longer. */
    LARGE(MAX_BULK_COMMIT_BYTES, DurableFiles.MAX_BULK_TRANSFER_BYTES),
    /** Writes a volume's segment whenever one can be open. */
    COPY(MAX_BULK_COMMIT_BYTES, DurableFiles.MAX_BULK_TRANSFER_BYTES);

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
    SEAL_ALL,
    STOP
  }

  /**
   * A queued request.
   *
   * @param targetId the segment to seal; for an append, the volume of all entries or {@code SHARED}
   */
  private record Request(
      Kind kind,
      int targetId,
      List<Entry> entries,
      int length,
      CompletableFuture<Boolean> result) {}

  static final int MAX_COMMIT_BYTES = 16 << 20;

  /** The most bytes of records in one append. */
  static final int MAX_APPEND_BYTES = BlobRef.MAX_LENGTH + (64 << 10);

  /** The most bytes of records in one commit of large blobs or copies. */
  static final int MAX_BULK_COMMIT_BYTES = 2 * MAX_APPEND_BYTES;

  /** A commit of this length gains little from sharing its fdatasync with more appends. */
  private static final int LONG_COMMIT_BYTES = MAX_APPEND_BYTES / 2;

  private static final long MAX_QUEUED_BYTES = 96 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(BlobLog.class);

  private final Purpose purpose;
  private final BlobStore store;
  private final DiskSpace space;
  private final OpenSegments segments;
  private final Counter commitCounter;
  private final Counter byteCounter;
  private final Thread thread;
  private final LinkedBlockingQueue<Request> queue = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final CommitPacer pacer = new CommitPacer(System.nanoTime());
  private final ByteBuffer buffer;
  private volatile boolean stopped;
  private volatile long lastCommitNanos = System.nanoTime();
  private long nextCommitNanos = System.nanoTime();

  BlobLog(Purpose purpose, BlobStore store, MeterRegistry metrics) {
    this.purpose = purpose;
    this.store = store;
    space = store.getSpace();
    // The first commit of a segment also has the block with the salt.
    buffer = SegmentFiles.allocateAligned(purpose.maxCommitBytes + SegmentFormat.ALIGNMENT);
    segments = new OpenSegments(store, buffer);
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
    int volumeId = entries.isEmpty() ? SHARED : entries.getFirst().blob().volumeId();
    for (Entry entry : entries) {
      volumeId = entry.blob().volumeId() == volumeId ? volumeId : SHARED;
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
    return submitRequest(Kind.APPEND, volumeId, entries, length);
  }

  void setFailureHandler(Thread.UncaughtExceptionHandler handler) {
    thread.setUncaughtExceptionHandler(handler);
  }

  public CommitPacer getPacer() {
    return pacer;
  }

  /** Returns when the last commit with records ended. */
  long getLastCommitNanos() {
    return lastCommitNanos;
  }

  /** Seals the segment with {@code segmentId} if this log has it open. */
  void sealSegment(int segmentId) {
    if (segments.isOpen(segmentId)) {
      submitRequest(Kind.SEAL, segmentId, List.of(), 0).join();
    }
  }

  void sealAllSegments() {
    submitRequest(Kind.SEAL_ALL, 0, List.of(), 0).join();
  }

  private CompletableFuture<Boolean> submitRequest(
      Kind kind, int targetId, List<Entry> entries, int length) {
    Request request = new Request(kind, targetId, entries, length, new CompletableFuture<>());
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
        switch (first.kind()) {
          case APPEND -> {
            int volumeId = gatherAppends(group);
            WriteStalls stalls = store.getFiles().getStalls();
            long startNanos = System.nanoTime();
            stalls.recordStart(startNanos);
            stored = commitGroup(group, volumeId);
            stalls.recordEnd(startNanos, System.nanoTime());
          }
          case SEAL -> segments.sealSegment(first.targetId());
          case SEAL_ALL, STOP -> segments.sealAllSegments();
        }
        for (Request request : group) {
          queuedBytes.addAndGet(-request.length());
          request.result().complete(stored);
        }
        group.clear();
        segments.freeUnusedEnds();
      } while (first.kind() != Kind.STOP);
    } catch (IOException failure) {
      throw new UncheckedIOException("Blob log failed: purpose=" + purpose, failure);
    } catch (InterruptedException interruption) {
      throw new IllegalStateException("Blob log was interrupted", interruption);
    } finally {
      stopped = true;
      queue.addAll(group);
      rejectQueuedRequests();
      segments.abandonFiles();
    }
  }

  /** Waits for a request. An idle log frees the unused ends of reused files. */
  private Request takeRequest() throws IOException, InterruptedException {
    Request request = queue.poll(OpenSegments.IDLE_NANOS, TimeUnit.NANOSECONDS);
    if (request != null) {
      return request;
    }
    segments.freeUnusedEnds();
    return queue.take();
  }

  /**
   * Moves the appends that share a commit with the only one in {@code group} from the queue to it.
   * Returns the volume whose segment takes them, or {@code SHARED}.
   */
  private int gatherAppends(List<Request> group) throws IOException {
    Request first = group.getFirst();
    int volumeId = SHARED;
    List<Request> selected = selectAppends(first, SHARED);
    if (purpose != Purpose.SMALL && first.targetId() != SHARED && store.usesVolumeSegments()) {
      List<Request> ofVolume = selectAppends(first, first.targetId());
      int minLength = Math.min(LONG_COMMIT_BYTES, first.length() + sumLengths(selected));
      if ((purpose == Purpose.COPY || first.length() + sumLengths(ofVolume) >= minLength)
          && segments.reserveSlot(first.targetId())) {
        volumeId = first.targetId();
        selected = ofVolume;
      }
    }
    selected.forEach(queue::remove);
    group.addAll(selected);
    return volumeId;
  }

  /** Returns the queued appends that fit into a commit after {@code first}, in their order. */
  private List<Request> selectAppends(Request first, int volumeId) {
    List<Request> selected = new ArrayList<>();
    int length = first.length();
    int maxLength =
        purpose == Purpose.LARGE && volumeId == SHARED ? MAX_APPEND_BYTES : purpose.maxCommitBytes;
    for (Request next : queue) {
      if (next.kind() != Kind.APPEND) {
        break;
      }
      if (volumeId == SHARED || next.targetId() == volumeId) {
        length += next.length();
        if (length > maxLength) {
          break;
        }
        selected.add(next);
      }
    }
    return selected;
  }

  private static int sumLengths(List<Request> requests) {
    return requests.stream().mapToInt(Request::length).sum();
  }

  /**
   * Returns false, and stores nothing, if the disk is full or no segment can be created. The latter
   * also fails the requests for new blobs.
   */
  private boolean commitGroup(List<Request> group, int volumeId) throws IOException {
    space.refreshUsableBytes();
    if (space.getFreeBytes() == 0 && !(space.hasRoomForCompaction() && replacesOnly(group))) {
      return false;
    }
    OpenSegment segment = segments.findSegment(volumeId);
    if (segment == null) {
      try {
        segment = segments.createSegment(volumeId);
      } catch (IOException failure) {
        rejectWithoutSegment(group, failure);
        return false;
      }
    }
    List<NewRecord> records = fillBuffer(group, segment);
    int length = buffer.position();
    if (length < LONG_COMMIT_BYTES) {
      long nowNanos = System.nanoTime();
      nextCommitNanos = nowNanos + pacer.computeIntervalNanos(nowNanos);
    }
    try {
      segment.writeCommit(buffer, purpose.maxWriteBytes);
    } catch (IOException failure) {
      space.throwUnlessFull(failure);
      LOG.warn("Disk filled during a write to segmentId={}", segment.getId(), failure);
      segments.sealSegment(segment);
      return false;
    }
    store.getIndex().addCommit(segment.syncCommit(length, records));
    if (!records.isEmpty()) {
      lastCommitNanos = segment.getLastCommitNanos();
    }
    commitCounter.increment();
    byteCounter.increment(buffer.position());
    if (segment.isFull(store.getSegmentBytes())) {
      segments.sealSegment(segment);
    }
    return true;
  }

  private void rejectWithoutSegment(List<Request> group, IOException failure) throws IOException {
    if (!ResourceExhaustion.isCauseOf(failure)) {
      throw failure;
    }
    LOG.warn("Cannot create a segment for purpose={}: {}", purpose, failure.toString());
    if (purpose != Purpose.COPY) {
      // A gateway writes around a replica that fails, but not around a full one.
      RpcException error =
          new RpcException(RpcException.Code.UNAVAILABLE, "Cannot create a segment: " + failure);
      group.forEach(request -> request.result().completeExceptionally(error));
    }
  }

  private static boolean replacesOnly(List<Request> group) {
    return group.stream()
        .map(Request::entries)
        .allMatch(entries -> !entries.isEmpty() && entries.getFirst().replaced() != null);
  }

  private List<NewRecord> fillBuffer(List<Request> group, OpenSegment target) {
    List<NewRecord> records = new ArrayList<>();
    target.startCommit(buffer);
    for (Request request : group) {
      for (Entry entry : request.entries()) {
        BlobRef blob = entry.blob();
        int offset = target.getLength() + buffer.position();
        records.add(
            new NewRecord(
                blob,
                new BlobLocation(target.getId(), offset, blob.length()),
                entry.replaced(),
                purpose == Purpose.COPY));
        SegmentFormat.writeRecord(blob, entry.encodedBlob(), target.getSalt(), buffer);
      }
    }
    SegmentFormat.writePadding(buffer);
    return records;
  }

  private void rejectQueuedRequests() {
    for (Request request = queue.poll(); request != null; request = queue.poll()) {
      request
          .result()
          .completeExceptionally(
              new RpcException(RpcException.Code.UNAVAILABLE, "Blob log has stopped"));
    }
  }

  /** Commits what is queued, seals the segments and waits for the thread. */
  @Override
  public void close() {
    submitRequest(Kind.STOP, 0, List.of(), 0);
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
