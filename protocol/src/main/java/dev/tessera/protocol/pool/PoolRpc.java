package dev.tessera.protocol.pool;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.MetadataRpc.WriteCall;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Tag;
import dev.tessera.rpc.WireVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedure with which a gateway has the owner of a key range run tasks for it. */
public final class PoolRpc {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  /**
   * Starts tasks, and at once returns the results that are ready for the caller's session. Each
   * result is sent at most once, so a task may never get one.
   */
  public static final RpcMethod<TaskBatch, ResultBatch> EXCHANGE =
      RpcMethod.of(180, "exchangePoolTasks", TaskBatch.class, ResultBatch.class);

  /** About the size of a task or result without its variable-length components. */
  private static final int FIXED_BYTES = 256;

  private PoolRpc() {}

  /**
   * Tasks with consecutive IDs, or none if the caller only polls.
   *
   * @param sessionId random, so that no caller gets the results of an earlier process's tasks
   */
  public record TaskBatch(long sessionId, long firstTaskId, List<Task> tasks) {}

  /** Results in the order of their completion. */
  public record ResultBatch(List<Completion> completions) {}

  /** The result of the task with {@code taskId}. */
  public record Completion(long taskId, TaskResult result) {}

  /** Work that the caller can always do itself, even while the owner runs it too. */
  public sealed interface Task {
    default long estimateBytes() {
      return FIXED_BYTES
          + switch (this) {
            case Read _ -> 0;
            case StoreBlob store -> store.data().length;
            case RelayWrite relay ->
                relay.call().request().mutations().stream()
                    .mapToLong(Mutation::estimateBytes)
                    .sum();
          };
    }
  }

  /**
   * A linearizable read.
   *
   * @param epoch the caller's newest epoch of {@code groupId}, in which it expects the query's
   *     range
   */
  @Tag(1)
  public record Read(Query query, int groupId, int epoch, @Nullable ContentRequest content)
      implements Task {}

  /**
   * A blob for the object at {@code key}.
   *
   * @param minGeneration the upload generation that the caller has leased
   */
  @Tag(2)
  public record StoreBlob(ObjectKey key, int minGeneration, byte[] data) implements Task {}

  /** A request of the caller, which the owner sends to the group's leader unchanged. */
  @Tag(3)
  public record RelayWrite(WriteCall call) implements Task {}

  /** The outcome of a {@link Task}. */
  public sealed interface TaskResult {
    default long estimateBytes() {
      return FIXED_BYTES
          + (this instanceof ReadResult read
              ? read.result().estimateBytes() + read.blobData().length
              : 0);
    }
  }

  /** The owner has no result, and the caller runs the task itself. It may have had its effect. */
  @Tag(1)
  public record Declined() implements TaskResult {}

  /** {@code blobData} is the content of {@code blob}, or empty if that is null. */
  @Tag(2)
  public record ReadResult(QueryResult result, @Nullable BlobRef blob, byte[] blobData)
      implements TaskResult {}

  /** {@code blob} is durable. */
  @Tag(3)
  public record BlobStored(BlobRef blob) implements TaskResult {}

  /** The leader's response. */
  @Tag(4)
  public record WriteRelayed(WriteResult result) implements TaskResult {}
}
