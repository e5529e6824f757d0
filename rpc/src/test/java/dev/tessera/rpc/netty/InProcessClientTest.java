package dev.tessera.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class InProcessClientTest extends TransportFixture {
  /** Nothing listens there, so only a call within the process succeeds. */
  private static final String OWN_ADDRESS = "127.0.0.1:0";

  @Test
  void passesBuffersThatOutliveTheCallersRelease() {
    ByteBuf bytes = Unpooled.directBuffer().writeLong(7);

    Chunk response = callAddress(OWN_ADDRESS, COPY, new Chunk(bytes), LONG_TIMEOUT_MILLIS).join();
    bytes.release();

    assertThat(ByteBufUtil.hexDump(response.bytes())).isEqualTo("0000000000000007");
    response.bytes().release();
    assertThat(bytes.refCnt()).isZero();
  }

  @Test
  void sendsTheCallsToOtherAddresses() {
    assertThat(callAddress(server.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS).join())
        .isEqualTo(HELLO);
  }

  @Test
  void reportsAFullQueueAsTheServerDoes() {
    server.register(
        CUSTOM,
        _ -> {
          throw new RejectedExecutionException();
        });

    assertThat(getFailure(callAddress(OWN_ADDRESS, CUSTOM, HELLO, LONG_TIMEOUT_MILLIS)).getCode())
        .isEqualTo(RpcException.Code.OVERLOADED);
  }

  @Test
  void timesOut() {
    server.register(CUSTOM, _ -> new CompletableFuture<>());

    assertThat(getFailure(callAddress(OWN_ADDRESS, CUSTOM, HELLO, 10)).getCode())
        .isEqualTo(RpcException.Code.TIMEOUT);
  }

  private <Q, R> CompletableFuture<R> callAddress(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    RpcClient inProcess = new InProcessClient(scheduler, client, server, OWN_ADDRESS);
    return Futures.composeAsync(
        () -> inProcess.call(address, method, request, timeoutMillis), scheduler);
  }
}
