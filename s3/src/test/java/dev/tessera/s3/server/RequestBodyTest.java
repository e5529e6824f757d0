package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.s3.RequestHead;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import org.junit.jupiter.api.Test;

class RequestBodyTest {
  @Test
  void doesNotRetainTheReceiveBufferOfQueuedContent() {
    RequestBody body =
        new RequestBody(
            null,
            new RequestHead(HttpMethod.POST, "/", true, new RequestHeaders()),
            ByteSource.UNKNOWN_LENGTH,
            ByteBufAllocator.DEFAULT);
    ByteBuf receiveBuffer = ByteBufAllocator.DEFAULT.directBuffer().writeZero(64 << 10);

    body.addContent(receiveBuffer.readRetainedSlice(1), false);

    assertThat(receiveBuffer.release()).as("the last reference was released").isTrue();
    body.abortReads(S3Error.INCOMPLETE_BODY.withMessage("The test has ended."));
  }
}
