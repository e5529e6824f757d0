package dev.tessera.gateway.operation.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.gateway.encryption.EncryptionHeaders;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.rpc.Codec;
import dev.tessera.s3.RequestHead;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Request;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompletionTest {
  private static final String ETAG = "0".repeat(32);

  @Test
  void keepsTheLargestRecordWithinOneLogEntry() {
    // The rest of an entry of 8 MiB is left for the other writes of its batch.
    assertThat(Codec.of(ObjectRecord.class).encode(assemble(28, 3 << 20)).length)
        .isLessThan(7680 << 10);
    assertThatThrownBy(() -> assemble(29, 3 << 20))
        .hasMessageContainingAll("EntityTooLarge", "blobs");
    assertThatThrownBy(() -> assemble(27, BlobRef.MAX_LENGTH))
        .hasMessageContainingAll("EntityTooLarge", "bytes");
  }

  @Test
  void retainsOnlyListedPartsAndNoMoreBlobsThanAnObjectHolds() {
    List<PartRecord> parts =
        IntStream.rangeClosed(1, 3)
            .mapToObj(number ->
                new PartRecord(
                    number,
                    new ObjectSummary(1, 0, ETAG),
                    Collections.nCopies(200_000, new BlobRef(1, 0, 1, 1)),
                    null))
            .toList();
    Completion completion =
        new Completion(
            List.of(
                new Completion.ListedPart(2, ETAG, List.of()),
                new Completion.ListedPart(3, ETAG, List.of())));

    assertThat(completion.retainListedParts(parts.subList(0, 2)))
        .map(PartRecord::number)
        .containsExactly(2);
    assertThatThrownBy(() -> completion.retainListedParts(parts))
        .hasMessageContaining("EntityTooLarge");
  }

  private static ObjectRecord assemble(int blobsPerPart, int blobLength) {
    List<BlobRef> blobs =
        Collections.nCopies(
            blobsPerPart, new BlobRef(1_000_000, 1_000_000, Long.MIN_VALUE, blobLength));
    ObjectSummary summary = new ObjectSummary((long) blobsPerPart * blobLength, 0, ETAG);
    List<PartRecord> parts =
        IntStream.rangeClosed(1, MultipartUploads.MAX_PART_NUMBER)
            .mapToObj(number ->
                new PartRecord(
                    number,
                    summary,
                    blobs,
                    new ObjectChecksum("SHA512", "A".repeat(128)),
                    new byte[16]))
            .toList();
    return new Completion(
            parts.stream()
                .map(part -> new Completion.ListedPart(part.number(), ETAG, List.of()))
                .toList())
        .assembleObject(
            new Upload(
                ObjectKey.of(1, "key"),
                new UploadRecord("1", 0, List.of(), List.of(), null, null)
                    .withKey(new WrappedKey(new byte[40], 0)),
                parts),
            S3Request.parse(
                new RequestHead(HttpMethod.POST, "/photos/key", true, new RequestHeaders()), null),
            EncryptionHeaders.NONE,
            0);
  }
}
