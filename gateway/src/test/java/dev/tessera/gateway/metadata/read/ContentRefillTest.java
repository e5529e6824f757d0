package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ContentResult;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a refill carries the blob of a small object. Virtual time. */
class ContentRefillTest extends MockGroup {
  private static final Query QUERY = new Query.GetObject(ObjectKey.of(1, "key"));

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataCache cache = new MetadataCache(8 << 20, Arena.ofAuto(), metrics);
  private final MetadataClient client = createClient(cache, metrics);
  private long version = Versions.getOpenVersion(1);
  private BlobRef blob = BlobRef.of(1, 1, 7, 0, 4_000);
  private boolean corruptsBlob;
  private int refillCount;
  private int validationCount;
  private int sentBlobCount;

  @BeforeEach
  void setWireVersion() {
    wireVersion = WireVersions.VERSION_4;
  }

  @Test
  void getsTheBlobOfAMissInOneCall() {
    assertThat(readObject(ContentRequest.UNCONDITIONAL)).isTrue();
    assertThat(List.of(refillCount, validationCount, sentBlobCount)).containsExactly(1, 0, 1);
  }

  @Test
  void getsTheBlobOfACachedRecordInOneCall() {
    assertThat(readObject(null)).isFalse();
    assertThat(readObject(ContentRequest.UNCONDITIONAL)).isTrue();
    assertThat(List.of(refillCount, validationCount, sentBlobCount)).containsExactly(2, 0, 1);
  }

  @Test
  void getsACachedBlobOnlyAfterItWasReplaced() {
    readObject(ContentRequest.UNCONDITIONAL);
    version++;
    assertThat(readObject(ContentRequest.UNCONDITIONAL)).isTrue();
    assertThat(List.of(refillCount, sentBlobCount)).containsExactly(2, 1);

    version++;
    blob = BlobRef.of(1, 1, 8, 0, 4_000);
    assertThat(readObject(ContentRequest.UNCONDITIONAL)).isTrue();
    assertThat(List.of(refillCount, sentBlobCount)).containsExactly(3, 2);
  }

  @Test
  void getsTheBlobOfAConditionalReadOnlyIfTheEtagDiffers() {
    assertThat(readObject(ContentRequest.unlessEtagMatches("etag"))).isFalse();
    assertThat(readObject(ContentRequest.unlessEtagMatches("etag"))).isFalse();
    assertThat(List.of(refillCount, sentBlobCount)).containsExactly(1, 0);

    assertThat(readObject(ContentRequest.unlessEtagMatches("other"))).isTrue();
  }

  @Test
  void getsTheBlobIfOneOfSeveralReadersNeedsIt() {
    startRead(ContentRequest.unlessEtagMatches("etag"));
    startRead(null);
    assertThat(readObject(ContentRequest.UNCONDITIONAL)).isTrue();
    assertThat(List.of(refillCount, sentBlobCount)).containsExactly(1, 1);
  }

  @Test
  void discardsACorruptBlob() {
    corruptsBlob = true;
    assertThat(readObject(ContentRequest.UNCONDITIONAL)).isFalse();
    assertThat(sentBlobCount).isOne();
  }

  @Test
  void refillsNoValidEntryForALongerBlob() {
    blob = BlobRef.of(1, 1, 7, 0, AttachedBlob.MAX_LENGTH + 1);
    readObject(ContentRequest.UNCONDITIONAL);
    readObject(ContentRequest.UNCONDITIONAL);
    assertThat(List.of(refillCount, sentBlobCount)).containsExactly(1, 0);
  }

  @Test
  void asksForNoBlobBeforeTheUpgradeIsFinalized() {
    wireVersion = WireVersions.VERSION_3;
    readObject(ContentRequest.UNCONDITIONAL);
    readObject(ContentRequest.UNCONDITIONAL);
    assertThat(List.of(refillCount, sentBlobCount)).containsExactly(1, 0);
  }

  /** Returns whether the blob was cached when the read completed. */
  private boolean readObject(ContentRequest request) {
    CompletableFuture<Boolean> hadBlob = startRead(request);
    scheduler.advanceClock(10);
    assertThat(hadBlob).isCompleted();
    return hadBlob.join();
  }

  private CompletableFuture<Boolean> startRead(ContentRequest request) {
    CompletableFuture<Boolean> hadBlob = new CompletableFuture<>();
    client.startRead(
        QUERY,
        new ReadListener() {
          @Override
          public ContentRequest getContentRequest() {
            return request;
          }

          @Override
          public boolean isWaiting() {
            return true;
          }

          @Override
          public void onReadCompleted(QueryResult result) {
            hadBlob.complete(cache.hasBlob(blob));
          }

          @Override
          public void onReadFailed(RuntimeException failure) {
            hadBlob.completeExceptionally(failure);
          }
        });
    return hadBlob;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    Object result;
    if (request instanceof ReadRequest read) {
      result = refillEntry(read);
    } else {
      validationCount++;
      result = new ValidateResponse(version, new long[] {version}, 0, version);
    }
    scheduler.schedule(1, () -> response.complete(result));
  }

  private ReadResponse refillEntry(ReadRequest request) {
    refillCount++;
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(blob.length(), 0, "etag"),
            new Content(new byte[0], List.of(blob)),
            List.of(),
            List.of(),
            null,
            null);
    QueryResult found = new QueryResult.FoundObject(ObjectRecord.CODEC.encode(object));
    List<ContentResult> contents =
        request.contentQueries().stream()
            .filter(query -> query.request().selectBlob(found) != null)
            .map(query -> new ContentResult(query.queryIndex(), encodeBlob()))
            .toList();
    sentBlobCount += contents.size();
    return new ReadResponse(version, List.of(found), true, contents);
  }

  private AttachedBlob encodeBlob() {
    ByteBuf encoded = Unpooled.buffer();
    BlobRange.ofBlob(blob).encode(Unpooled.wrappedBuffer(new byte[blob.length()]), encoded);
    return new AttachedBlob(blob, ByteBufUtil.getBytes(encoded.setBoolean(100, corruptsBlob)));
  }
}
