package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Runs a {@link WriteOperation} for the rare operations, which are chains of futures. Each result
 * fails unless its status is {@code OK}.
 */
public record FutureWrites(Store store) {
  /** A mutation that has succeeded. */
  public record Commit(Mutation mutation, MutationResult result) {}

  /** Commits a mutation of the key {@code name}, for a request whose body has been read. */
  public CompletableFuture<MutationResult> admitAndCommit(
      Request request, String name, Function<ObjectKey, Mutation> mutation) {
    return commitWithoutBytes(request, name, mutation).thenApply(Commit::result);
  }

  /** The same, for a caller that needs the mutation as it was sent. */
  public CompletableFuture<Commit> commitWithoutBytes(
      Request request, String name, Function<ObjectKey, Mutation> mutation) {
    return commitMutation(request, CallTarget.ofKey(name), true, mutation);
  }

  /** The same for an {@code entry} of a DeleteObjects, which has been admitted as a whole. */
  public CompletableFuture<MutationResult> commitEntry(
      Request request, CallTarget entry, Function<ObjectKey, Mutation> mutation) {
    return commitMutation(request, entry, false, mutation).thenApply(Commit::result);
  }

  /** Stores {@code input} for the key {@code name}, and commits the mutation that refers to it. */
  public CompletableFuture<Commit> uploadAndCommit(
      Request request,
      String name,
      UploadOperation.Input input,
      BiFunction<ObjectKey, StoredContent, Mutation> mutation) {
    CompletableFuture<Commit> outcome = new CompletableFuture<>();
    new UploadOperation(store, request, name, input) {
      @Override
      protected Mutation createMutation(ObjectKey key, StoredContent stored) {
        return mutation.apply(key, stored);
      }

      @Override
      protected void onCommitted(Mutation committed, MutationResult result) {
        outcome.complete(new Commit(committed, result));
      }

      @Override
      protected void onFailed(Throwable failure) {
        outcome.completeExceptionally(failure);
      }
    }.execute();
    return outcome;
  }

  private CompletableFuture<Commit> commitMutation(
      Request request,
      CallTarget target,
      boolean needsAdmission,
      Function<ObjectKey, Mutation> mutation) {
    CompletableFuture<Commit> outcome = new CompletableFuture<>();
    new WriteOperation(store, request, target) {
      @Override
      protected boolean needsAdmission() {
        return needsAdmission;
      }

      @Override
      protected void readInput() {
        commit();
      }

      @Override
      protected Mutation createMutation(ObjectKey key) {
        return mutation.apply(key);
      }

      @Override
      protected void onCommitted(Mutation committed, MutationResult result) {
        outcome.complete(new Commit(committed, result));
      }

      @Override
      protected void onFailed(Throwable failure) {
        outcome.completeExceptionally(failure);
      }
    }.execute();
    return outcome;
  }
}
