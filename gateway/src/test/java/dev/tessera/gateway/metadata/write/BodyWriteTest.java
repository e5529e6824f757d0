package dev.tessera.gateway.metadata.write;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.blob.BodyClient;
import dev.tessera.gateway.blob.StorageFullException;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.client.ValidatingMetadataClient;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Bodies;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's side of a write with a body. */
class BodyWriteTest extends MockGroup implements BodyClient {
  private static final int BODY_LENGTH = Bodies.MAX_ROW_CONTENT_LENGTH + 1;
  private static final BlobRef LEADER_BLOB = new BlobRef(1, 0, 1, BODY_LENGTH);
  private static final BlobRef GATEWAY_BLOB = new BlobRef(1, 0, 2, BODY_LENGTH);

  private final Queue<WriteResult> responses = new ArrayDeque<>();
  private final List<Content> sentContents = new ArrayList<>();
  private final List<BlobRef> cachedBlobs = new ArrayList<>();
  private CompletableFuture<BlobRef> gatewayWrite = completedFuture(GATEWAY_BLOB);
  private ValidatingMetadataClient client;

  @BeforeEach
  void enableBodies() {
    wireVersion = WireVersions.VERSION_4;
    client = (ValidatingMetadataClient) createClient(new SimpleMeterRegistry());
    client.enableBodies(this);
  }

  @Test
  void allowsBodiesOnlyOnceTheUpgradeIsFinalized() {
    assertThat(client.getMaxInlineLength()).isEqualTo(Bodies.MAX_LENGTH);
    wireVersion = WireVersions.VERSION_3;
    assertThat(client.getMaxInlineLength()).isEqualTo(Bodies.MAX_ROW_CONTENT_LENGTH);
  }

  @Test
  void repeatsAStaleWriteWithTheLeadersBlob() {
    addResponse(MutationStatus.STALE_STAMP, List.of(LEADER_BLOB));
    addResponse(MutationStatus.OK, List.of());

    assertThat(putObject()).isCompletedWithValue(MutationResult.OK);
    assertThat(sentContents)
        .extracting(Content::blobs)
        .containsExactly(List.of(), List.of(LEADER_BLOB));
    assertThat(sentContents.getLast().inlineBytes()).isEmpty();
    assertThat(cachedBlobs).containsExactly(LEADER_BLOB);
  }

  @Test
  void storesADeclinedBodyItself() {
    addResponse(MutationStatus.STALE_STAMP, List.of());
    addResponse(MutationStatus.OK, List.of());

    assertThat(putObject()).isCompletedWithValue(MutationResult.OK);
    assertThat(sentContents)
        .extracting(Content::blobs)
        .containsExactly(List.of(), List.of(GATEWAY_BLOB));
  }

  @Test
  void failsWithTheReasonWhyADeclinedBodyCannotBeStored() {
    addResponse(MutationStatus.STALE_STAMP, List.of());
    gatewayWrite = failedFuture(new StorageFullException("full"));

    assertThat(putObject().exceptionNow()).isInstanceOf(StorageFullException.class);
    assertThat(sentContents).hasSize(1);
  }

  @Override
  public CompletableFuture<BlobRef> storeBody(ObjectKey key, byte[] body) {
    return gatewayWrite;
  }

  @Override
  public void cacheBody(BlobRef blob, byte[] body) {
    cachedBlobs.add(blob);
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    Mutation mutation = ((MetadataRpc.WriteCall) request).request().mutations().getFirst();
    sentContents.add(((Mutation.PutObject) mutation).object().content());
    scheduler.schedule(1, () -> response.complete(responses.remove()));
  }

  private void addResponse(MutationStatus status, List<BlobRef> blobs) {
    long version = Versions.getOpenVersion(RECORD.epoch()) + 1 + responses.size();
    responses.add(
        new WriteResult.Applied(version, List.of(MutationResult.of(status)), List.of(), blobs));
  }

  private CompletableFuture<MutationResult> putObject() {
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(BODY_LENGTH, 0, "etag"),
            new Content(new byte[BODY_LENGTH], List.of()),
            List.of(),
            List.of(),
            null,
            null);
    CompletableFuture<MutationResult> result =
        client.writeMutation(
            new Mutation.PutObject(ObjectKey.of(1, "key"), object, Condition.NONE),
            new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null));
    scheduler.advanceClock(100);
    return result;
  }
}
