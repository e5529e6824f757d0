package dev.tessera.gateway.operation;

import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps credentials without {@link Action#OVERWRITE_OBJECT} from destroying an object by replacing
 * it. The write gets a condition, so the check is atomic with the commit.
 */
final class OverwriteGuard {
  private static final Condition IF_ABSENT = new Condition(null, true);

  private OverwriteGuard() {}

  /** Passes {@code mutation} to {@code writer}, with a condition if the request needs one. */
  static CompletableFuture<MutationStatus> writeMutation(
      Request request,
      Bucket bucket,
      String name,
      Mutation mutation,
      Function<Mutation, CompletableFuture<MutationStatus>> writer) {
    Condition condition =
        switch (mutation) {
          case Mutation.PutObject put -> put.condition();
          case Mutation.CompleteUpload complete -> complete.condition();
          default -> IF_ABSENT;
        };
    if (condition.ifAbsent()
        || Authorizer.isAllowed(request, Action.OVERWRITE_OBJECT, bucket.name(), name)) {
      return writer.apply(mutation);
    }
    if (condition.ifMatch() != null) {
      throw Authorizer.createDenial(request, Action.OVERWRITE_OBJECT, bucket.name());
    }
    return writer
        .apply(requireAbsence(mutation))
        .thenApply(status -> {
          if (status == MutationStatus.PRECONDITION_FAILED) {
            throw Authorizer.createDenial(request, Action.OVERWRITE_OBJECT, bucket.name());
          }
          return status;
        });
  }

  private static Mutation requireAbsence(Mutation mutation) {
    return mutation instanceof Mutation.CompleteUpload complete
        ? new Mutation.CompleteUpload(complete.key(), complete.object(), IF_ABSENT)
        : new Mutation.PutObject(
            mutation.key(), ((Mutation.PutObject) mutation).object(), IF_ABSENT);
  }
}
