package dev.tessera.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobMissingException;
import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** In-memory blobs that count what the gateway holds. */
final class FakeBlobs {
  final Map<BlobRef, byte[]> blobs = new ConcurrentHashMap<>();
  final AtomicInteger holdCount = new AtomicInteger();
  final AtomicLong writtenBytes = new AtomicLong();
  final AtomicLong readBytes = new AtomicLong();

  /** The buffers that the gateway has received from reads. */
  final Queue<ByteBuf> readBuffers = new ConcurrentLinkedQueue<>();

  /** Writes finish after this future does. */
  volatile CompletableFuture<?> writePermit = completedFuture(true);

  /** Runs at the start of each read and write, and may throw. */
  volatile Runnable beforeAccess = () -> {};

  private final AtomicLong nextId = new AtomicLong();

  BlobClient createClient(EventLoop loop) {
    return new BlobClient() {
      @Override
      public void startWrite(ByteBuf data, BlobWriteListener listener) {
        Futures.forwardOutcome(
            writeBlob(data), listener::onBlobWritten, listener::onBlobWriteFailed);
      }

      @Override
      public void startRead(BlobRef blob, int offset, int length, BlobReadListener listener) {
        Futures.forwardOutcome(
            readBlob(blob, offset, length), listener::onBlobRead, listener::onBlobReadFailed);
      }

      @Override
      public CompletableFuture<BlobRef> writeBlob(ByteBuf data) {
        assertThat(loop.inEventLoop()).isTrue();
        assertThat(data.readableBytes()).isBetween(1, BlobRef.MAX_LENGTH);
        byte[] bytes = ByteBufUtil.getBytes(data);
        assertThat(data.release()).isTrue();
        beforeAccess.run();
        writtenBytes.addAndGet(bytes.length);
        BlobRef blob = new BlobRef(1, 1, nextId.incrementAndGet(), bytes.length);
        blobs.put(blob, bytes);
        return writePermit.whenCompleteAsync((_, _) -> {}, loop).thenApply(_ -> blob);
      }

      @Override
      public CompletableFuture<ByteBuf> readBlob(BlobRef blob, int offset, int length) {
        assertThat(loop.inEventLoop()).isTrue();
        beforeAccess.run();
        readBytes.addAndGet(length);
        return CompletableFuture.supplyAsync(
            () -> {
              if (!blobs.containsKey(blob)) {
                throw new BlobMissingException(blob);
              }
              ByteBuf buffer =
                  returnsExclusiveBuffer(blob, length)
                      ? Unpooled.copiedBuffer(blobs.get(blob), offset, length)
                      : Unpooled.wrappedBuffer(blobs.get(blob), offset, length);
              readBuffers.add(buffer);
              return buffer;
            },
            loop);
      }

      @Override
      public boolean returnsExclusiveBuffer(BlobRef blob, int length) {
        return length > BlobRef.MAX_SMALL_LENGTH;
      }

      @Override
      public Runnable retainBlobs(List<BlobRef> retained) {
        return beginUpload();
      }

      @Override
      public Runnable beginUpload() {
        holdCount.incrementAndGet();
        return holdCount::decrementAndGet;
      }
    };
  }
}
