package dev.tessera.gateway.operation.request;

import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps credentials without {@link Action#OVERWRITE_OBJECT} from destroying a version by replacing
 * it. The write gets a condition, so the check is atomic with the commit.
 */
final class OverwriteGuard {
  private OverwriteGuard() {}

  /** Passes {@code mutation} to {@code writer}, with a condition if the request needs one. */
  static CompletableFuture<MutationResult> writeMutation(
      Request request,
      Bucket bucket,
      String name,
      Mutation mutation,
      Function<Mutation, CompletableFuture<MutationResult>> writer) {
    if (!(mutation instanceof Mutation.PutObject || mutation instanceof Mutation.CompleteUpload)
        || Authorizer.isAllowed(request, Action.OVERWRITE_OBJECT, bucket.name(), name)) {
      return writer.apply(mutation);
    }
    return writer
        .apply(keepVersions(mutation))
        .thenApply(result -> {
          if (result.status() == MutationStatus.OVERWRITE_DENIED) {
            throw Authorizer.createDenial(request, Action.OVERWRITE_OBJECT, bucket.name());
          }
          return result;
        });
  }

  private static Mutation keepVersions(Mutation mutation) {
    return switch (mutation) {
      case Mutation.PutObject put ->
          new Mutation.PutObject(put.key(), put.object(), put.condition().withKeptVersions());
      case Mutation.CompleteUpload complete ->
          new Mutation.CompleteUpload(
              complete.key(), complete.object(), complete.condition().withKeptVersions());
      default -> mutation;
    };
  }
}
