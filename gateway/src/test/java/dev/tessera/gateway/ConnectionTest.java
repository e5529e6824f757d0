package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionTest extends GatewayFixture {
  @Test
  void servesPipelinedRequestsInOrder() throws Exception {
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(
          sign("PUT", "/photos/key", "first")
              + sign("GET", "/photos/key", "")
              + sign("PUT", "/photos/key?torrent", "rejected")
              + sign("HEAD", "/photos/missing", "")
              + sign("DELETE", "/photos/key", "")
              + sign("GET", "/photos/key", ""));
      assertThat(connection.receive().status()).isEqualTo(200);
      assertThat(connection.receive().body()).isEqualTo("first");
      assertThat(connection.receive().status()).isEqualTo(501);
      assertThat(connection.receiveHead().status()).isEqualTo(404);
      assertThat(connection.receive().status()).isEqualTo(204);
      assertThat(connection.receive().getOutcome()).isEqualTo("404 NoSuchKey");
    }
  }

  @Test
  void sendsHeaderNamesInTheCaseOfAmazonS3() throws Exception {
    var stored =
        send(
            sign(
                "PUT",
                "/photos/key",
                "content",
                "cache-control",
                "max-age=1",
                "X-Amz-Meta-Camera",
                "a"));
    var range = send(sign("GET", "/photos/key", "", "Range", "bytes=1-2", "Connection", "close"));

    assertThat(List.copyOf(stored.headers().keySet())).contains("ETag", "Content-Length", "Date");
    assertThat(List.copyOf(range.headers().keySet()))
        .containsExactlyInAnyOrder(
            "Accept-Ranges",
            "Cache-Control",
            "Connection",
            "Content-Length",
            "Content-Range",
            "Content-Type",
            "Date",
            "ETag",
            "Last-Modified",
            "x-amz-meta-camera",
            "x-amz-request-id");
  }

  @Test
  void rejectsAWithheldBodyWithAResponseThatEndsTheConnection() throws Exception {
    try (RawConnection connection = new RawConnection(address)) {
      for (String body : List.of("content", "")) {
        connection.send(getHead(sign("PUT", "/photos/key", body, "Expect", "100-continue")));
        assertThat(connection.receive().status()).isEqualTo(100);
        assertThat(connection.send(body).receive().status()).isEqualTo(200);
      }
      var rejection =
          connection
              .send(getHead(sign("PUT", "/missing/key", "content", "Expect", "100-continue")))
              .receive();
      assertThat(rejection.getOutcome()).isEqualTo("404 NoSuchBucket");
      assertThat(rejection.headers())
          .containsEntry("connection", "close")
          .doesNotContainKey("content-length");
    }
  }

  @Test
  void fixesTheDeadlineAndBeginsTheWaitAtTheLastByte() throws Exception {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    blobs.writePermit = permit;
    try (RawConnection connection = startUpload(5000)) {
      assertThat(metadata.deadlineCount).hasValue(0);
      assertThat(metadata.waitCount).hasValue(0);
      connection.send("x");
      await().until(() -> blobs.writtenBytes.get() == 5000);
      assertThat(metadata.waitCount).hasValue(1);
      assertThat(metadata.deadlineCount).hasValue(1);
      permit.complete(true);
      assertThat(connection.receive().status()).isEqualTo(200);
      assertThat(metadata.deadlineCount).hasValue(1);
    }
  }

  @Test
  void commitsNothingFromATruncatedBody() throws Exception {
    put("key", "previous");
    startUpload(9 * MIB).close();
    await().until(() -> blobs.holdCount.get() == 0);
    assertThat(getText("key")).isEqualTo("previous");
  }

  @Test
  void commitsNothingFromConnectionsThatWereClosedAfterAPause() throws Exception {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    blobs.writePermit = permit;
    try (RawConnection upload = startUpload(5000);
        RawConnection idle = new RawConnection(address)) {
      upload.send("x");
      await().until(() -> blobs.writtenBytes.get() == 5000);
      CompletableFuture<?> rebound = gateway.closeAllConnections();
      permit.complete(true);
      rebound.join();
      assertThat(upload.countRemainingBytes() + idle.countRemainingBytes()).isZero();
    }
    await().until(() -> blobs.holdCount.get() == 0);
    assertThat(getOutcome(sign("GET", "/photos/key", ""))).isEqualTo("404 NoSuchKey");
  }

  @Test
  void finishesRequestsInProgressDuringADrain() throws Exception {
    try (RawConnection upload = startUpload(5000);
        RawConnection idle = new RawConnection(address)) {
      idle.send(sign("GET", "/photos/key", "")).receive();
      CompletableFuture<?> drained = gateway.drainConnections();
      assertThat(idle.countRemainingBytes()).isZero();
      assertThat(drained).isNotDone();
      var response = upload.send("x").receive();
      assertThat(response.status()).isEqualTo(200);
      assertThat(response.headers()).containsEntry("connection", "close");
      drained.get(30, TimeUnit.SECONDS);
    }
  }

  @Test
  void stopsReadingWhileStorageIsSlow() throws Exception {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    blobs.writePermit = permit;
    CompletableFuture<String> upload =
        CompletableFuture.supplyAsync(() -> put("key", createRandomBytes(64 * MIB)));
    await()
        .during(Duration.ofMillis(300))
        .atMost(Duration.ofSeconds(30))
        .until(() -> blobs.writtenBytes.get() == 16 * MIB);
    // The first 64 KiB need no reservation.
    assertThat(getReservedBytes()).isEqualTo(16 * MIB - (64 << 10));
    assertThat(metadata.deadlineCount).hasValue(0);
    permit.complete(true);
    upload.join();
    assertThat(blobs.writtenBytes).hasValue(64 * MIB);
  }

  @Test
  void stopsFetchingWhileTheClientIsSlow() throws Exception {
    put("key", createRandomBytes(64 * MIB));
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(sign("GET", "/photos/key", "")).receiveHead();
      await()
          .during(Duration.ofMillis(300))
          .until(() -> blobs.readBytes.get() < 32 * MIB && blobs.holdCount.get() == 1);
    }
  }

  @Test
  void accountsForUnreadListingsAndLeavesPipelinedRequestsUnprocessed() throws Exception {
    put("template", "");
    ObjectRecord object = metadata.objects.firstEntry().getValue();
    for (int index = 0; index < 1000; index++) {
      metadata.putObject(
          ObjectKey.of(registry.current.get(BUCKET).id(), index + "x".repeat(1000)), object);
    }
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(
          sign("GET", "/photos", "").repeat(40) + sign("DELETE", "/photos/template", ""));
      await()
          .during(Duration.ofMillis(300))
          .until(() -> getReservedBytes() > MIB && getReservedBytes() < 2 * MIB);
      assertThat(metadata.objects).hasSize(1001);
      for (int index = 0; index < 40; index++) {
        assertThat(connection.receive().body()).endsWith("</ListBucketResult>");
      }
      assertThat(connection.receive().status()).isEqualTo(204);
    }
  }

  @Test
  void closesTheConnectionWhenALaterBlobIsLost() throws Exception {
    put("key", createRandomBytes(5 * MIB));
    blobs.blobs.keySet().removeIf(blob -> blob.length() == MIB);
    try (RawConnection connection = new RawConnection(address)) {
      assertThat(connection.send(sign("GET", "/photos/key", "")).receiveHead().status())
          .isEqualTo(200);
      assertThat(connection.countRemainingBytes()).isEqualTo(4 * MIB);
    }
  }

  /** Sends all but the last byte of a PUT, and waits until the gateway has started it. */
  private RawConnection startUpload(int size) throws IOException {
    String request = sign("PUT", "/photos/key", "x".repeat(size));
    RawConnection connection =
        new RawConnection(address).send(request.substring(0, request.length() - 1));
    await().until(() -> blobs.holdCount.get() == 1);
    return connection;
  }

  private static String getHead(String request) {
    return request.substring(0, request.indexOf("\r\n\r\n") + 4);
  }
}
