package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.metadata.MetadataRpc.ContentQuery;
import dev.tessera.protocol.metadata.MetadataRpc.ContentResult;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds the blobs that this node stores to the responses of refills. Thread-safe. */
final class ContentAttacher {
  /** The reader gets the blobs beyond this from their volumes. */
  private static final int MAX_RESPONSE_BLOB_BYTES = 1 << 20;

  private final Counter attachedCounter;
  private final Counter omittedCounter;
  private volatile LocalBlobs localBlobs = LocalBlobs.NONE;

  ContentAttacher(MeterRegistry metrics) {
    attachedCounter = metrics.counter("tessera.metadata.refill.blobs", "result", "attached");
    omittedCounter = metrics.counter("tessera.metadata.refill.blobs", "result", "omitted");
  }

  void setLocalBlobs(LocalBlobs localBlobs) {
    this.localBlobs = localBlobs;
  }

  CompletableFuture<ReadResponse> attachBlobs(List<ContentQuery> queries, ReadResponse response) {
    List<BlobRef> blobs = new ArrayList<>(queries.size());
    int[] queryIndexes = new int[queries.size()];
    int byteCount = 0;
    for (ContentQuery query : queries) {
      if (query.queryIndex() >= response.results().size() || byteCount >= MAX_RESPONSE_BLOB_BYTES) {
        break;
      }
      BlobRef blob = query.request().selectBlob(response.results().get(query.queryIndex()));
      if (blob != null) {
        queryIndexes[blobs.size()] = query.queryIndex();
        blobs.add(blob);
        byteCount += blob.length();
      }
    }
    return blobs.isEmpty()
        ? completedFuture(response)
        : localBlobs.readBlobs(blobs).thenApply(found -> addBlobs(response, queryIndexes, found));
  }

  private ReadResponse addBlobs(
      ReadResponse response, int[] queryIndexes, List<@Nullable AttachedBlob> found) {
    List<ContentResult> contents = new ArrayList<>(found.size());
    for (int index = 0; index < found.size(); index++) {
      AttachedBlob blob = found.get(index);
      if (blob != null) {
        contents.add(new ContentResult(queryIndexes[index], blob));
      }
    }
    attachedCounter.increment(contents.size());
    omittedCounter.increment(found.size() - contents.size());
    return new ReadResponse(
        response.asOf(), response.results(), response.fromLeader(), contents, response.isBusy());
  }
}
