package dev.tessera.metadata.state;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.RpcException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs one replica's {@link GroupCommand.ReadRange} entries beside its state machine. A move has
 * one of them in flight, so only the latest has a result.
 */
public final class ReplicatedReads {
  private static final Codec<RangeRows.Page> PAGE_CODEC = Codec.of(RangeRows.Page.class);

  /** One page for each read of the entry, and their SHA-256. */
  public record Result(List<RangeRows.Page> pages, byte[] digest) {}

  private record Request(long id, CompletableFuture<Result> result) {}

  private final Executor readExecutor;
  private volatile @Nullable Request latestRequest;

  ReplicatedReads(Executor readExecutor) {
    this.readExecutor = readExecutor;
  }

  public boolean hasRequest(long requestId) {
    return findRequest(requestId) != null;
  }

  /** Fails unless the entry with {@code requestId} is the latest that this replica has applied. */
  public CompletableFuture<Result> awaitResult(long requestId) {
    Request request = findRequest(requestId);
    return request == null ? failedFuture(createMissingException(requestId)) : request.result();
  }

  /** Call it on the state machine's thread, while {@code store} is at the entry's log index. */
  void startRead(GroupCommand.ReadRange command, KeyValueStore store) {
    Request request = new Request(command.requestId(), new CompletableFuture<>());
    KeyValueStore.Snapshot snapshot = store.openSnapshot();
    latestRequest = request;
    try {
      readExecutor.execute(() -> {
        try (snapshot) {
          // A replica that replays its log would otherwise read every page of the move.
          if (!hasRequest(request.id())) {
            throw createMissingException(request.id());
          }
          List<RangeRows.Page> pages = RangeRead.readPages(snapshot, command.reads());
          request.result().complete(new Result(pages, computeDigest(pages)));
        } catch (RuntimeException failure) {
          request.result().completeExceptionally(failure);
        }
      });
    } catch (RejectedExecutionException | RpcException queueFull) {
      snapshot.close();
      request.result().completeExceptionally(queueFull);
    }
  }

  void discardResult() {
    latestRequest = null;
  }

  private @Nullable Request findRequest(long requestId) {
    Request request = latestRequest;
    return request != null && request.id() == requestId ? request : null;
  }

  private static RpcException createMissingException(long requestId) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "requestId=" + requestId + " is not the latest range read of this replica");
  }

  private static byte[] computeDigest(List<RangeRows.Page> pages) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      pages.forEach(page -> digest.update(PAGE_CODEC.encode(page)));
      return digest.digest();
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("Every Java platform has SHA-256", exception);
    }
  }
}
