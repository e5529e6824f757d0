package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.state.QueryEvaluator;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.Empty;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Aborts the multipart uploads that were started long ago and never completed. */
final class UploadExpiry {
  private static final Duration MAX_UPLOAD_AGE = Duration.ofDays(7);
  private static final int PAGE_UPLOAD_COUNT = 200;

  private final LeaderTerm term;
  private final Function<WriteRequest, CompletableFuture<WriteResult>> writer;

  UploadExpiry(LeaderTerm term, Function<WriteRequest, CompletableFuture<WriteResult>> writer) {
    this.term = term;
    this.writer = writer;
  }

  CompletableFuture<Empty> expireUploads() {
    return expireAfter(ObjectKey.MIN, "");
  }

  private CompletableFuture<Empty> expireAfter(ObjectKey key, String uploadId) {
    return term.readSnapshot(view ->
            QueryEvaluator.listUploads(
                view, new KeyRange(key, ObjectKey.MAX), uploadId, PAGE_UPLOAD_COUNT))
        .thenCompose(uploads ->
            uploads.isEmpty()
                ? completedFuture(Empty.INSTANCE)
                : abortExpired(uploads)
                    .thenCompose(_ ->
                        expireAfter(
                            uploads.getLast().key(), uploads.getLast().record().uploadId())));
  }

  private CompletableFuture<?> abortExpired(List<Upload> uploads) {
    long cutoffMillis = term.getNode().wallClock().millis() - MAX_UPLOAD_AGE.toMillis();
    List<Mutation> aborts =
        uploads.stream()
            .filter(upload -> upload.record().initiatedMillis() < cutoffMillis)
            .<Mutation>map(
                upload -> new Mutation.AbortUpload(upload.key(), upload.record().uploadId()))
            .toList();
    if (aborts.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    WriteRequest.Id id = new WriteRequest.Id(term.getNode().random().nextLong(), 0);
    return writer.apply(
        new WriteRequest(
            term.getGroupId(),
            id,
            term.getState().clockMillis() + WriteRequest.LIFETIME_MILLIS,
            aborts));
  }
}
