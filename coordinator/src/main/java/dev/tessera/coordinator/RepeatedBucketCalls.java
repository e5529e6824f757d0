package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Applies the bucket command of an SDK call once. The call is stored in the log entry of its
 * change, so this holds even if its gateway fails right after the commit.
 */
final class RepeatedBucketCalls {
  private RepeatedBucketCalls() {}

  /** Returns the result of an earlier attempt of {@code command}, or else evaluates it. */
  static Edit evaluateOnce(
      CoordinatorStateMachine machine, Command command, Supplier<Edit> evaluation) {
    BucketCall call = command.call();
    if (call == null) {
      return evaluation.get();
    }
    Bucket earlierResult = machine.findEarlierResult(call);
    // While its bucket exists, the earlier deletion is undecided or aborted, and must continue.
    if (earlierResult != null
        && !(command instanceof Command.StartDeletion start && start.id() == earlierResult.id())) {
      if (call.mayReuseId() && !isInEffect(machine.getState(), command)) {
        throw new RpcException(
            RpcException.Code.ABORTED, "The command may be a retry or a new call with the same ID");
      }
      return new Edit(List.of(), earlierResult);
    }
    Edit edit = evaluation.get();
    return edit.changes().isEmpty()
        ? edit
        : new Edit(edit.changes(), edit.bucket(), edit.events(), call);
  }

  /** Returns whether {@code state} is as a new call with {@code command} would leave it. */
  private static boolean isInEffect(ClusterState state, Command command) {
    return switch (command) {
      case Command.CreateBucket create -> {
        Bucket bucket = state.buckets().get(create.name());
        yield bucket != null && !bucket.deleting() && !create.enablesLock();
      }
      case Command.StartDeletion start -> !state.buckets().containsKey(start.name());
      default -> false;
    };
  }
}
