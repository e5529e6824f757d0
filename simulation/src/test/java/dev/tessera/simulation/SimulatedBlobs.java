package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.blob.BlobRpc.WriteBlobs;
import dev.tessera.protocol.blob.BlobRpc.WriteResult;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.protocol.blob.LocalBlobs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A blob service in memory, without faults, repair or collection. */
final class SimulatedBlobs implements LocalBlobs {
  private static final long COMMIT_MILLIS = 2;

  private final SimulatedProcess process;
  private final Map<BlobRef, AttachedBlob> storedBlobs = new HashMap<>();

  SimulatedBlobs(SimulatedProcess process) {
    this.process = process;
    process.register(BlobRpc.WRITE_SMALL_BLOBS, this::writeBlobs);
    process.register(BlobRpc.READ_SMALL_BLOBS, request -> completedFuture(readRanges(request)));
  }

  @Override
  public CompletableFuture<List<AttachedBlob>> readBlobs(List<BlobRef> blobs) {
    return completedFuture(blobs.stream().map(storedBlobs::get).toList());
  }

  private CompletableFuture<WriteResult> writeBlobs(WriteBlobs request) {
    for (int slot = 0; slot < request.lengths().length; slot++) {
      BlobRef blob =
          BlobRef.of(
              request.volumeId(),
              request.generation(),
              request.batchId(),
              slot,
              request.lengths()[slot]);
      byte[] encoded = new byte[BlobRange.computeEncodedLength(blob.length())];
      request.payload().readBytes(encoded);
      storedBlobs.put(blob, new AttachedBlob(blob, encoded));
    }
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    process
        .getServerThread()
        .schedule(
            COMMIT_MILLIS,
            () -> result.complete(new WriteResult(WriteStatus.STORED, request.generation())));
    return result;
  }

  private ReadResult readRanges(ReadBlobs request) {
    ByteBuf payload = Unpooled.buffer();
    request.ranges().forEach(range -> payload.writeBytes(storedBlobs.get(range.blob()).encoded()));
    return new ReadResult(Collections.nCopies(request.ranges().size(), ReadStatus.FOUND), payload);
  }
}
