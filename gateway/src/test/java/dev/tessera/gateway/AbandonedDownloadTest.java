package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A video player requests a range without an end, and closes its connection early. */
class AbandonedDownloadTest extends GatewayFixture {
  @Test
  void readsLittleMoreThanTheSocketsHaveTaken() throws IOException {
    put("video", createRandomBytes(6 * MIB));
    Socket socket = new Socket();
    socket.setReceiveBufferSize(16 << 10);
    socket.connect(address);

    try (RawConnection player = new RawConnection(socket)) {
      player.send(sign("GET", "/photos/video", "", "Range", "bytes=1000-"));
      assertThat(player.receiveHead().status()).isEqualTo(206);
    }

    await().until(() -> blobs.holdCount.get() == 0);
    assertThat(blobs.readBytes.get()).isBetween(1L, 512L << 10);
  }

  @Test
  void sendsTheWholeRangeToAPlayerThatContinues() {
    byte[] video = createRandomBytes(6 * MIB);
    put("video", video);

    byte[] received =
        s3.getObjectAsBytes(request -> request.bucket(BUCKET).key("video").range("bytes=1000-"))
            .asByteArray();

    assertThat(received).isEqualTo(Arrays.copyOfRange(video, 1_000, video.length));
    assertThat(blobs.readBytes).hasValue(received.length);
  }
}
