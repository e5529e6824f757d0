package dev.tessera.rpc;

/**
 * One remote procedure.
 *
 * @param id the number on the wire: 1-19 Raft, 20-39 witness, 40-69 metadata, 70-99 blob, 100-139
 *     coordinator, 140 and above node administration
 * @param lane the connection class; messages of different lanes never queue behind each other
 * @param waitsForCommit whether the response takes an fsync, so that no other waits to share its
 *     packet
 */
public record RpcMethod<Q, R>(
    int id,
    String name,
    Lane lane,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    boolean waitsForCommit) {
  public RpcMethod(int id, String name, Lane lane, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(id, name, lane, requestCodec, responseCodec, /* waitsForCommit= */ false);
  }

  /** A client keeps one connection for each address and lane. */
  public enum Lane {
    /** Small, latency-sensitive messages. */
    INTERACTIVE,
    /** Messages that can be megabytes long. */
    BULK
  }

  public static <Q, R> RpcMethod<Q, R> of(
      int id, String name, Class<Q> requestType, Class<R> responseType) {
    return new RpcMethod<>(
        id, name, Lane.INTERACTIVE, Codec.of(requestType), Codec.of(responseType));
  }

  /** Returns the same procedure on the {@link Lane#BULK} lane. */
  public RpcMethod<Q, R> onBulkLane() {
    return new RpcMethod<>(id, name, Lane.BULK, requestCodec, responseCodec, waitsForCommit);
  }

  /** Returns the same procedure with {@link #waitsForCommit}. */
  public RpcMethod<Q, R> withCommit() {
    return new RpcMethod<>(id, name, lane, requestCodec, responseCodec, /* waitsForCommit= */ true);
  }
}
