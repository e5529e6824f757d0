package dev.tessera.gateway.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.gateway.transfer.ContentWriter.Limits;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.Content;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.PayloadDigests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads and downloads that compete for budgets of 32 MiB, in virtual time. */
class ConcurrentTransfersTest {
  private static final int MIB = 1 << 20;
  private static final int SLOW_BYTES_PER_MILLI = 32;
  private static final int FAST_BYTES_PER_MILLI = MIB;
  private static final byte[] DATA = new byte[40 * MIB];

  static {
    new Random(1).nextBytes(DATA);
  }

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private TransferBudgets budgets = TransferBudgets.create(256 * MIB);
  private final Storage storage = new Storage();
  private final List<ByteBuf> buffers = new ArrayList<>();
  private long peakReservedBytes;

  ConcurrentTransfersTest() {
    channel.freezeTime();
  }

  @AfterEach
  void checkThatAllMemoryIsReleased() {
    assertThat(budgets.getReservedBytes()).isZero();
    assertThat(budgets.writeWindow().getReadAheadBytes()).isGreaterThanOrEqualTo(256L * MIB);
    assertThat(buffers).allMatch(buffer -> buffer.refCnt() == 0);
  }

  @Test
  void storesAFastUploadAtOnceAndInOneBlobBesideSlowOnes() {
    var slowUploads =
        Stream.generate(() -> startUpload(MIB, SLOW_BYTES_PER_MILLI)).limit(100).toList();
    advanceMillis(13_000);

    var fastUpload = startUpload(3 * MIB, FAST_BYTES_PER_MILLI);
    advanceMillis(50);

    assertThat(fastUpload.resultNow().blobs()).hasSize(1);
    slowUploads.forEach(upload -> checkContent(waitForResult(upload), MIB));
    assertThat(peakReservedBytes).isBetween(16L * MIB, 32L * MIB);
  }

  @Test
  void limitsTheBlobsOfAPartWhileMemoryIsExhausted() {
    var reservation = budgets.uploads().reserveBytes(32 * MIB, channel.eventLoop()).resultNow();

    Content first =
        waitForResult(startUpload(new Source(5 * MIB, MIB, Integer.MAX_VALUE), Limits.ofPart(1)));
    Content last =
        waitForResult(startUpload(createReader(first, 0, 5 * MIB), Limits.ofPart(10_000)));
    reservation.release();

    assertThat(first.blobs()).hasSize(80);
    assertThat(last.blobs()).hasSize(16);
    checkContent(last, 5 * MIB);
  }

  @Test
  void limitsWritesInFlightWithoutBlockingANewUpload() {
    budgets = TransferBudgets.create(1024 * MIB);
    storage.latencyMillis = 150;
    var videos =
        Stream.generate(() -> startUpload(40 * MIB, FAST_BYTES_PER_MILLI)).limit(4).toList();
    advanceMillis(50);

    var photo = startUpload(512 << 10, FAST_BYTES_PER_MILLI);
    checkContent(waitForResult(photo), 512 << 10);

    assertThat(videos).noneMatch(CompletableFuture::isDone);
    videos.forEach(upload -> checkContent(waitForResult(upload), 40 * MIB));
    assertThat(storage.peakInFlightBytes)
        .isBetween(WriteWindow.MIN_BYTES / 2, WriteWindow.MIN_BYTES);
  }

  @Test
  void leavesTheEndsOfBodiesUnreadWhileStorageHasABacklog() {
    budgets = TransferBudgets.create(8192L * MIB);
    storage.latencyMillis = 1500;
    var sources =
        Stream.generate(() -> new Source(3 * MIB, FAST_BYTES_PER_MILLI, Integer.MAX_VALUE))
            .limit(128)
            .toList();
    var uploads = sources.stream().map(source -> startUpload(source, Limits.ofPart(1))).toList();
    advanceMillis(1000);

    assertThat(sources).noneMatch(Source::isFinished);

    var shortUpload = startUpload(512 << 10, FAST_BYTES_PER_MILLI);
    advanceMillis(2100);
    assertThat(shortUpload).as("a fully read body passes the backlog").isCompleted();

    storage.latencyMillis = 5;
    uploads.forEach(upload -> checkContent(waitForResult(upload), 3 * MIB));
  }

  @Test
  void storesNoByteOfTheUploadsThatABacklogRejects() {
    budgets = TransferBudgets.create(8192L * MIB);
    storage.bytesPerMilli = 80_000;
    var video = startUpload(40 * MIB, FAST_BYTES_PER_MILLI);
    var photos =
        Stream.generate(() -> startUpload(6 * MIB, FAST_BYTES_PER_MILLI)).limit(400).toList();
    waitForResult(video);
    int storedCount = waitForResult(Futures.collectSuccesses(photos)).size();
    assertThat(storedCount).isBetween(90, 399);
    assertThat(storage.writtenBytes).isEqualTo((40 + 6L * storedCount) * MIB);
  }

  @Test
  void failsQueuedUploadsWithTheFirstWriteThatFindsStorageUnavailable() {
    budgets = TransferBudgets.create(8192L * MIB);
    storage.latencyMillis = 7_000;
    storage.failure = new RpcException(RpcException.Code.UNAVAILABLE, "Injected failure");
    var uploads =
        Stream.generate(() -> startUpload(40 * MIB, FAST_BYTES_PER_MILLI)).limit(10).toList();
    advanceMillis(7_100);
    assertThat(uploads).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void failsAnUploadWhoseSourceFailsWithBlocksInFlight() {
    storage.latencyMillis = 100;
    var upload = startUpload(new Source(20 * MIB, MIB, 9 * MIB), Limits.ofPart(1));
    advanceMillis(500);

    assertThat(upload.exceptionNow()).isInstanceOf(IOException.class);
  }

  @Test
  void readsLargeSlicesForAFastDownloadBesideSlowOnes() {
    Content content = waitForResult(startUpload(6 * MIB, FAST_BYTES_PER_MILLI));
    // The range spans two blobs, so discarding a prefetch rewinds across their boundary.
    var slowDownloads =
        Stream.generate(
                () -> startDownload(content, 4 * MIB - 300_001, 2 * MIB, SLOW_BYTES_PER_MILLI))
            .limit(100)
            .toList();
    advanceMillis(1000);

    storage.readCount = 0;
    var fastDownload = startDownload(content, 0, 3 * MIB, FAST_BYTES_PER_MILLI);
    advanceMillis(10);

    assertThat(fastDownload).isCompletedWithValue(true);
    assertThat(storage.readCount).isEqualTo(4);
    slowDownloads.forEach(download -> assertThat(waitForResult(download)).isTrue());
    assertThat(peakReservedBytes).isBetween(16L * MIB, 32L * MIB);
  }

  @Test
  void readsLargeSlicesForASlowDownloadWhileMemoryIsFree() {
    Content content = waitForResult(startUpload(16 * MIB, FAST_BYTES_PER_MILLI));
    storage.readCount = 0;

    assertThat(waitForResult(startDownload(content, 0, 16 * MIB, 1_024))).isTrue();

    // Each blob of 4 MiB has five slices.
    assertThat(storage.readCount).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 256, 1_024, 2_048})
  void hidesTheLatencyOfSaturatedStorageFromASlowDownload(int bytesPerMilli) {
    Content content = waitForResult(startUpload(16 * MIB, FAST_BYTES_PER_MILLI));
    storage.readLatencyMillis = 200;
    long startMillis = createResources().getMillis();

    assertThat(waitForResult(startDownload(content, 0, 16 * MIB, bytesPerMilli))).isTrue();

    long waitMillis = createResources().getMillis() - startMillis - 16 * MIB / bytesPerMilli;
    assertThat(waitMillis).as("only the first read delays the client").isBetween(200L, 250L);
  }

  @Test
  void sharesTheReadAheadAmongSlowDownloads() {
    Content content = waitForResult(startUpload(40 * MIB, FAST_BYTES_PER_MILLI));
    storage.readLatencyMillis = 100;
    long startMillis = createResources().getMillis();

    // Full slices for all would take 2.5 times the 8 MiB of slow clients.
    var downloads =
        Stream.generate(() -> startDownload(content, 0, 40 * MIB, 1_024)).limit(12).toList();
    downloads.forEach(download -> assertThat(waitForResult(download)).isTrue());

    long transferMillis = 40 * MIB / 1_024;
    assertThat(createResources().getMillis() - startMillis).isLessThan(transferMillis * 11 / 10);
  }

  @Test
  void refusesWholeDownloadsOfTheLargestObjectBeyondTheBudgetButNotItsRanges() {
    int blobCount = 1 << 18;
    Content content =
        new Content(
            new byte[0], Collections.nCopies(blobCount, new BlobRef(1, 0, 1, BlobRef.MAX_LENGTH)));
    Function<ByteRange, Download> open =
        range ->
            new Download(
                createResources(),
                new ContentReader(storage, content, null, range),
                (_, read) -> read.get());
    ByteRange whole = new ByteRange(0, 1L << 40);
    List<Download> downloads = Stream.generate(() -> open.apply(whole)).limit(3).toList();

    assertThatThrownBy(() -> open.apply(whole)).hasMessageContaining("SlowDown");
    open.apply(new ByteRange(1L << 39, 5L << 30)).close();

    downloads.forEach(Download::close);
    open.apply(whole).close();
  }

  private CompletableFuture<Content> startUpload(int length, int bytesPerMilli) {
    return startUpload(
        new Source(length, bytesPerMilli, Integer.MAX_VALUE), Limits.ofInlineThreshold(0));
  }

  private CompletableFuture<Content> startUpload(ByteSource source, Limits limits) {
    CompletableFuture<Content> result = new CompletableFuture<>();
    ContentWriter.Listener listener =
        new ContentWriter.Listener() {
          @Override
          public Map<String, String> getTrailers() {
            return Map.of();
          }

          @Override
          public void onSmallContentRead() {}

          @Override
          public void onContentStored(StoredContent stored) {
            result.complete(stored.content());
          }

          @Override
          public void onContentFailed(Throwable failure) {
            result.completeExceptionally(failure);
          }
        };
    new ContentWriter(
            createResources(), source, PayloadDigests.createUnchecked(null), limits, null, listener)
        .start();
    return result;
  }

  private TransferResources createResources() {
    return new TransferResources(channel.eventLoop(), storage, budgets, Runnable::run);
  }

  private ContentReader createReader(Content content, int offset, int length) {
    return new ContentReader(storage, content, null, new ByteRange(offset, length));
  }

  /** The result is whether the client has received the expected bytes. */
  private CompletableFuture<Boolean> startDownload(
      Content content, int offset, int length, int bytesPerMilli) {
    Download download =
        new Download(
            createResources(), createReader(content, offset, length), (_, read) -> read.get());
    return receiveBytes(download, Unpooled.wrappedBuffer(DATA, offset, length), bytesPerMilli)
        .whenComplete((_, _) -> download.close());
  }

  private CompletableFuture<Boolean> receiveBytes(
      Download download, ByteBuf expected, int bytesPerMilli) {
    return download
        .readNext()
        .thenCompose(buffer -> supplyAfter(buffer.readableBytes() / bytesPerMilli, () -> buffer))
        .thenCompose(buffer -> {
          boolean equal = buffer.equals(expected.readSlice(buffer.readableBytes()));
          buffer.release();
          return equal && expected.isReadable()
              ? receiveBytes(download, expected, bytesPerMilli)
              : completedFuture(equal);
        });
  }

  private void checkContent(Content content, int length) {
    byte[][] blobs =
        content.blobs().stream()
            .map(blob -> storage.blobs.get((int) blob.id()))
            .toArray(byte[][]::new);
    assertThat(Unpooled.wrappedBuffer(blobs)).isEqualTo(Unpooled.wrappedBuffer(DATA, 0, length));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    for (int millis = 0; millis < 600_000 && !future.isDone(); millis++) {
      advanceMillis(1);
    }
    return future.resultNow();
  }

  private void advanceMillis(int millis) {
    for (int step = 0; step < millis; step++) {
      channel.runPendingTasks();
      peakReservedBytes = Math.max(peakReservedBytes, budgets.getReservedBytes());
      channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    }
  }

  private <T> CompletableFuture<T> supplyAfter(long delayMillis, Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(
        supplier, task -> channel.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS));
  }

  private ByteBuf createBuffer(byte[] bytes, int offset, int length) {
    buffers.add(Unpooled.wrappedBuffer(bytes, offset, length));
    return buffers.getLast();
  }

  /** A client that sends a prefix of {@link #DATA}, and disconnects at {@code failureOffset}. */
  private final class Source implements ByteSource {
    private final int length;
    private final int bytesPerMilli;
    private final int failureOffset;
    private int offset;

    Source(int length, int bytesPerMilli, int failureOffset) {
      this.length = length;
      this.bytesPerMilli = bytesPerMilli;
      this.failureOffset = failureOffset;
    }

    @Override
    public long getLength() {
      return length;
    }

    @Override
    public boolean isFinished() {
      return offset == length;
    }

    @Override
    public CompletableFuture<ByteBuf> read(int maxBytes) {
      if (offset >= failureOffset) {
        return CompletableFuture.failedFuture(new IOException("Disconnected at offset=" + offset));
      }
      int byteCount = Math.min(maxBytes, length - offset);
      return supplyAfter(
          byteCount / bytesPerMilli,
          () -> {
            offset += byteCount;

            return createBuffer(DATA, offset - byteCount, byteCount);
          });
    }
  }

  private final class Storage implements BlobClient {
    final List<byte[]> blobs = new ArrayList<>();
    long latencyMillis = 5;
    long readLatencyMillis = 1;
    long peakInFlightBytes;
    int readCount;
    long writtenBytes;
    RpcException failure;

    /** Unless 0, the rate of a disk that writes one blob at a time, and discards its bytes. */
    int bytesPerMilli;

    private long inFlightBytes;
    private double idleAtMillis;

    private long queueWrite(int byteCount) {
      long nowMillis = createResources().getMillis();
      idleAtMillis =
          Math.max(idleAtMillis, (double) nowMillis) + (double) byteCount / bytesPerMilli;
      return (long) idleAtMillis - nowMillis;
    }

    @Override
    public void startWrite(ByteBuf data, BlobWriteListener listener) {
      Futures.forwardOutcome(writeBlob(data), listener::onBlobWritten, listener::onBlobWriteFailed);
    }

    @Override
    public void startRead(BlobRef blob, int offset, int length, BlobReadListener listener) {
      Futures.forwardOutcome(
          readBlob(blob, offset, length), listener::onBlobRead, listener::onBlobReadFailed);
    }

    @Override
    public CompletableFuture<BlobRef> writeBlob(ByteBuf data) {
      BlobRef blob = new BlobRef(1, 1, blobs.size(), data.readableBytes());
      blobs.add(bytesPerMilli == 0 ? ByteBufUtil.getBytes(data) : null);
      writtenBytes += blob.length();
      data.release();
      inFlightBytes += blob.length();
      peakInFlightBytes = Math.max(peakInFlightBytes, inFlightBytes);
      return supplyAfter(
          latencyMillis + (bytesPerMilli == 0 ? 0 : queueWrite(blob.length())),
          () -> {
            inFlightBytes -= blob.length();
            if (failure != null) {
              throw failure;
            }
            return blob;
          });
    }

    @Override
    public CompletableFuture<ByteBuf> readBlob(BlobRef blob, int offset, int length) {
      readCount++;
      return supplyAfter(
          readLatencyMillis, () -> createBuffer(blobs.get((int) blob.id()), offset, length));
    }

    @Override
    public Runnable retainBlobs(List<BlobRef> retained) {
      return () -> {};
    }

    @Override
    public Runnable beginUpload() {
      return () -> {};
    }
  }
}
