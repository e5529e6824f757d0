package dev.tessera.protocol.metadata;

/** How long the cluster keeps the rows and bucket IDs that recognize a retry of an SDK call. */
public final class CallRetention {
  /**
   * Benchmarks and tests shorten this with a system property. A later retry then applies a second
   * time.
   */
  public static final long MILLIS =
      Long.getLong("tessera.test.callRetentionMillis", WriteRequest.Invocation.RETENTION_MILLIS);

  private CallRetention() {}
}
