package dev.tessera.metadata.leader.expiry;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.rpc.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Aborts incomplete multipart uploads, at the age that a lifecycle rule sets or else after 7 days.
 */
public final class UploadExpiry {
  private static final Duration DEFAULT_MAX_AGE = Duration.ofDays(7);
  private static final int PAGE_UPLOAD_COUNT = 200;

  private final LeaderTerm term;
  private final Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer;

  /** The aborts for one page of uploads. {@code last} is null if no upload remained. */
  record Page(List<Mutation> aborts, @Nullable Upload last) {}

  public UploadExpiry(
      LeaderTerm term, Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer) {
    this.term = term;
    this.writer = writer;
  }

  public CompletableFuture<Empty> expireUploads() {
    return expireAfter(ObjectKey.MIN, "");
  }

  private CompletableFuture<Empty> expireAfter(ObjectKey key, String uploadId) {
    long nowMillis = term.getWallClock().getMinMillis();
    return term.scanSnapshot(view -> readPage(view, key, uploadId, nowMillis))
        .thenCompose(page -> {
          Upload last = page.last();
          return last == null
              ? completedFuture(Empty.INSTANCE)
              : writer
                  .apply(page.aborts())
                  .thenCompose(_ -> expireAfter(last.key(), last.record().uploadId()));
        });
  }

  static Page readPage(
      KeyValueView view, ObjectKey afterKey, String afterUploadId, long nowMillis) {
    List<Upload> uploads =
        QueryEvaluator.listUploads(
            view, new KeyRange(afterKey, ObjectKey.MAX), afterUploadId, PAGE_UPLOAD_COUNT);
    if (uploads.isEmpty()) {
      return new Page(List.of(), null);
    }
    List<Mutation> aborts = new ArrayList<>();
    // The uploads are in bucket order, so only one bucket's rules are in memory.
    long bucketId = 0;
    BucketFence fence = BucketFence.readFrom(view, bucketId);
    ExpiryRules rules = new ExpiryRules(bucketId, fence.getSettings(), nowMillis);
    for (Upload upload : uploads) {
      ObjectKey key = upload.key();
      UploadRecord record = upload.record();
      if (key.getBucketId() != bucketId) {
        bucketId = key.getBucketId();
        // A closed bucket keeps its rules, because its deletion may still be undone.
        fence = BucketFence.readFrom(view, bucketId);
        rules = new ExpiryRules(bucketId, fence.getSettings(), nowMillis);
      }
      OptionalInt days = rules.findUploadDays(key);
      if (days.isPresent()
          ? rules.hasElapsed(record.initiatedMillis(), days.getAsInt())
          : record.initiatedMillis() < nowMillis - DEFAULT_MAX_AGE.toMillis()) {
        aborts.add(
            new Mutation.ExpireUpload(
                key, record.uploadId(), fence.getSettings().revision(), fence.closed()));
      }
    }
    return new Page(aborts, uploads.getLast());
  }
}
