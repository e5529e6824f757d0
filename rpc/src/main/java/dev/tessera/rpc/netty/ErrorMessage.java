package dev.tessera.rpc.netty;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The payload of a response whose status is an error code. */
record ErrorMessage(String text) {
  static final Codec<ErrorMessage> CODEC = Codec.of(ErrorMessage.class);

  private static final List<RpcException.Code> CODES = List.of(RpcException.Code.values());

  static int getStatus(RpcException.Code code) {
    return CODES.indexOf(code) + 1;
  }

  static RpcException readException(int status, ByteBuf payload) {
    RpcException.Code code =
        status > 0 && status <= CODES.size() ? CODES.get(status - 1) : RpcException.Code.INTERNAL;
    return new RpcException(code, CODEC.read(payload).text());
  }
}
