package dev.tessera.metadata.leader.write;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Bodies;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Origin;
import dev.tessera.protocol.metadata.WriteResult;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a write request until its {@link Bodies} are durable blobs, and then passes it on with
 * those. Each copy of a request gets new blobs, and those of a copy that does not apply are
 * orphans.
 *
 * <p>If they cannot be stored, the request continues too, with those mutations marked as declined.
 * The group then commits that they did not apply, which an error could not tell their gateway,
 * because another copy may have. The gateway stores such a body itself.
 */
public final class BodyStage {
  /** The next stage, which takes no request with a body. */
  public interface Sink {
    CompletableFuture<WriteResult> addRequest(WriteRequest request, boolean isDeferrable);
  }

  private final LeaderTerm term;
  private final Sink sink;
  private final Counter storedCounter;
  private final Counter declinedCounter;

  /** Copies that overlap share their blobs, because they share the result that names those. */
  private final Map<WriteRequest.Id, CompletableFuture<WriteResult>> pendingResults =
      new HashMap<>();

  public BodyStage(LeaderTerm term, Sink sink) {
    this.term = term;
    this.sink = sink;
    storedCounter = term.getNode().metrics().counter("tessera.write.bodies", "result", "stored");
    declinedCounter =
        term.getNode().metrics().counter("tessera.write.bodies", "result", "declined");
  }

  public CompletableFuture<WriteResult> addRequest(WriteRequest request, boolean isDeferrable) {
    List<byte[]> bodies =
        request.mutations().stream().map(Bodies::findBody).filter(Objects::nonNull).toList();
    if (bodies.isEmpty()) {
      return sink.addRequest(request, isDeferrable);
    }
    WriteRequest.Id id = request.id();
    CompletableFuture<WriteResult> pendingResult = pendingResults.get(id);
    if (pendingResult != null) {
      return pendingResult;
    }
    CompletableFuture<List<BlobRef>> stored =
        term.getNode().bodyStore().storeBodies(bodies, term.getState().record(), isDeferrable);
    CompletableFuture<WriteResult> result =
        term.completeOnScheduler(stored.exceptionally(_ -> List.of()))
            .thenCompose(blobs -> {
              (blobs.isEmpty() ? declinedCounter : storedCounter).increment(bodies.size());
              return passRequest(request, blobs, isDeferrable);
            });
    pendingResults.put(id, result);
    result.whenComplete((_, _) -> pendingResults.remove(id));
    return result;
  }

  /** {@code blobs} is empty if the bodies are declined. */
  private CompletableFuture<WriteResult> passRequest(
      WriteRequest request, List<BlobRef> blobs, boolean isDeferrable) {
    if (!term.isActive()) {
      return failedFuture(term.createEndedException());
    }
    List<Mutation> mutations = new ArrayList<>(request.mutations());
    List<Origin> origins = new ArrayList<>(request.origins());
    Iterator<BlobRef> nextBlobs = blobs.iterator();
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      if (Bodies.findBody(mutation) == null) {
        continue;
      }
      mutations.set(index, Bodies.replaceBody(mutation, blobs.isEmpty() ? null : nextBlobs.next()));
      if (blobs.isEmpty()) {
        origins.set(index, Origin.DECLINED);
      }
    }
    WriteRequest stored =
        new WriteRequest(
            request.groupId(), request.id(), request.deadlineMillis(), mutations, origins);
    return sink.addRequest(stored, isDeferrable)
        .thenApply(result ->
            result instanceof WriteResult.Applied applied ? applied.withBodyBlobs(blobs) : result);
  }
}
