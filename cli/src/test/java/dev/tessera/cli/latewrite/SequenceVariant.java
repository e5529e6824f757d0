package dev.tessera.cli.latewrite;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The parameters of one {@link WriteSequence}.
 *
 * @param keyExists whether the key has an object before the first write
 * @param timeout the client's timeout for each attempt of each write
 */
record SequenceVariant(
    Operation firstWrite,
    Operation laterWrite,
    boolean keyExists,
    ClientType client,
    Route route,
    Duration timeout) {
  private static final List<Operation> PUTS = List.of(Operation.PUT_INLINE, Operation.PUT_BLOB);
  private static final List<Operation> PUTS_AND_DELETES =
      List.of(Operation.PUT_INLINE, Operation.PUT_BLOB, Operation.DELETE, Operation.BATCH_DELETE);

  /** With the longest one, the gateway gives up first, and the client stays connected. */
  private static final List<Duration> TIMEOUTS =
      Stream.of(500, 500, 500, 500, 1000, 1000, 30_000).map(Duration::ofMillis).toList();

  enum Operation {
    PUT_INLINE,
    PUT_BLOB,
    PUT_LARGE,
    PUT_IF_NONE_MATCH,
    PUT_IF_MATCH,
    DELETE,
    BATCH_DELETE,
    COPY,
    COMPLETE_MULTIPART;

    boolean isConditional() {
      return this == PUT_IF_NONE_MATCH || this == PUT_IF_MATCH;
    }
  }

  enum ClientType {
    SDK_WITH_RETRY,
    SDK_WITHOUT_RETRY,
    PLAIN_WITH_RETRY,
    PLAIN_WITHOUT_RETRY,
    PRESIGNED_URL;

    boolean sendsInvocationId() {
      return this == SDK_WITH_RETRY || this == SDK_WITHOUT_RETRY;
    }

    boolean retriesFirstWrite() {
      return this == SDK_WITH_RETRY || this == PLAIN_WITH_RETRY;
    }
  }

  enum Route {
    DIRECT,
    PROXY,
    /** The gateway never learns that the client has given up. */
    HIDING_PROXY
  }

  /** Draws a variant in which a late first write would change the result. */
  static SequenceVariant drawVariant(Route route, RandomGenerator random) {
    Operation firstWrite = drawElement(List.of(Operation.values()), random);
    return new SequenceVariant(
        firstWrite,
        drawElement(
            switch (firstWrite) {
              case DELETE, BATCH_DELETE, PUT_IF_MATCH -> PUTS;
              case PUT_IF_NONE_MATCH -> List.of(Operation.DELETE, Operation.BATCH_DELETE);
              default -> PUTS_AND_DELETES;
            },
            random),
        firstWrite.isConditional() ? firstWrite == Operation.PUT_IF_MATCH : random.nextBoolean(),
        drawElement(List.of(ClientType.values()), random),
        route,
        drawElement(TIMEOUTS, random));
  }

  /** Returns the categories in which the report counts this variant. */
  Stream<String> streamCategories() {
    return Stream.of(
        "all",
        "first:" + firstWrite,
        "later:" + laterWrite,
        "client:" + client,
        "timeoutMillis:" + timeout.toMillis());
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
