package dev.tessera.gateway.metadata.write;

import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.concurrent.Executor;

/**
 * One attempt of a write in a {@link GroupWriter}, which gives it exactly one outcome.
 *
 * @param groupDeadlineMillis on the group's clock; after it the write cannot commit
 * @param localDeadlineMillis on the scheduler's clock; after it the write is not sent
 */
record PendingWrite(
    Mutation mutation,
    WriteRequest.Origin origin,
    long groupDeadlineMillis,
    long localDeadlineMillis,
    Executor executor,
    Listener listener) {
  /** Receives the outcome on the write's {@code executor}. */
  interface Listener {
    /**
     * The group has committed {@code result}.
     *
     * @param version the batch, or 0 if the result is that of an earlier copy of the request
     * @param isSuperseded whether the mutation's object is not stored as sent after that batch
     */
    void onResult(MutationResult result, long version, boolean isSuperseded);

    /** The attempt may or may not have committed. */
    void onTimeout();
  }
}
