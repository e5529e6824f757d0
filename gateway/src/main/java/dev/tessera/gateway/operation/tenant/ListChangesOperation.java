package dev.tessera.gateway.operation.tenant;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.metadata.ReadAbandonedException;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.tenant.ChangeReader;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.ReadOperation;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.KeyChange;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code GET ?changes}. */
public final class ListChangesOperation extends ReadOperation
    implements ChangeReader.Client, ReadListener {
  private static final int MAX_WAIT_SECONDS = 300;
  private static final int CHANGE_MARKUP_BYTES = 240;

  private final TenantDepths depths;
  private final ListingQuery query;
  private final ChangeTokens.@Nullable Token token;
  private final long deadlineNanos;
  private @Nullable ObjectKey prefix;
  private @Nullable ChangeReader reader;
  private @Nullable Consumer<QueryResult> resultConsumer;
  private @Nullable ScheduledFuture<?> waitTimer;
  private long waitStartNanos;

  /** Throws if a parameter of {@code request} is invalid. */
  public ListChangesOperation(Store store, TenantDepths depths, Request request) {
    super(store, request);
    this.depths = depths;
    query = TenantDocuments.parseListing(request.head);
    String text = request.head.getParameter("continuation-token", "");
    token = text.isEmpty() ? null : ChangeTokens.parseToken(text, query.prefix());
    int waitSeconds = request.head.getIntParameter("wait", 0);
    if (waitSeconds > MAX_WAIT_SECONDS) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "wait=" + waitSeconds + " must be at most " + MAX_WAIT_SECONDS + " seconds.");
    }
    deadlineNanos = request.startNanos + TimeUnit.SECONDS.toNanos(waitSeconds);
  }

  @Override
  protected void start(Bucket bucket) {
    ObjectKey position = ObjectKey.of(bucket.id(), query.prefix());
    prefix = position;
    if (token != null && token.bucketId() != bucket.id()) {
      // The cached bucket may be the outdated one, which then fails as closed.
      continueAfter(store.buckets().checkOpen(bucket), _ -> fail(createExpired()));
      return;
    }
    int depth = depths.getCachedDepth(bucket.id());
    if (depth == TenantDepths.NONE) {
      continueAfter(depths.readDepth(position, this), read -> startReader(position, read));
    } else {
      startReader(position, depth);
    }
  }

  private void startReader(ObjectKey position, int depth) {
    reader =
        new ChangeReader(
            store.metadata().getPrefixWatcher(),
            new Query.ListChanges(
                TenantDepths.requireTenant(position, depth),
                position,
                token == null ? ChangePosition.EMPTY : token.position(),
                query.maxEntries()),
            this);
    reader.start();
  }

  @Override
  public void startRead(Query read, Consumer<QueryResult> onResult) {
    if (beginMetadataRead(read instanceof Query.Point ? 1 : Admission.LISTING_COST)) {
      resultConsumer = onResult;
      store.metadata().startRead(read, this);
    }
  }

  @Override
  public void onReadCompleted(QueryResult result) {
    endMetadataRead(null);
    try {
      requireNonNull(resultConsumer).accept(result);
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }

  @Override
  public void onReadFailed(RuntimeException failure) {
    endMetadataRead(failure);
    fail(failure);
  }

  @Override
  public boolean wantsToWait() {
    return request.exchange.maySuspend() && System.nanoTime() - deadlineNanos < 0;
  }

  @Override
  public void onWaitStarted() {
    waitStartNanos = System.nanoTime();
    waitTimer =
        store
            .transfers()
            .loop()
            .schedule(
                requireNonNull(reader)::endWait,
                deadlineNanos - waitStartNanos,
                TimeUnit.NANOSECONDS);
    request.exchange.suspend(request.head);
  }

  @Override
  public boolean onWaitEnded() {
    requireNonNull(waitTimer).cancel(false);
    request.excludeWait(System.nanoTime() - waitStartNanos);
    if (!request.isWaiting()) {
      fail(new ReadAbandonedException());
    } else if (!request.exchange.tryResume()) {
      fail(Failures.createSlowDown());
    } else {
      return true;
    }
    return false;
  }

  @Override
  public void onFinished(QueryResult result) {
    if (result instanceof QueryResult.ChangePage page) {
      if (waitTimer == null || page.changes().isEmpty()) {
        sendPage(page);
      } else {
        // The session may have expired during the wait, or its access key may have lost a right.
        continueAfter(request.recheckAuthorization(), _ -> sendPage(page));
      }
    } else if (result instanceof QueryResult.Uncounted) {
      continueAfter(depths.rejectUncounted(requireNonNull(prefix), this), _ -> {});
    } else {
      fail(createExpired());
    }
  }

  private void sendPage(QueryResult.ChangePage page) {
    ObjectKey position = requireNonNull(prefix);
    XmlWriter xml =
        new XmlWriter(
                "ListChangesResult",
                512 + page.changes().size() * (CHANGE_MARKUP_BYTES + position.bytes().length))
            .writeElement("Name", request.head.bucket())
            .writeElement("Prefix", query.encodeName(query.prefix()))
            .writeElement("IsTruncated", page.isTruncated())
            .writeElement(
                "NextContinuationToken",
                ChangeTokens.formatToken(
                    new ChangeTokens.Token(position.getBucketId(), page.next()), query.prefix()));
    query.writeDelimiterAndEncoding(xml);
    ObjectKey tenant = requireNonNull(reader).getTenant();
    for (KeyChange change : page.changes()) {
      ObjectSummary summary = change.summary();
      query
          .writeName(xml.openElement("Change"), "Key", change.getKey(tenant).getName())
          .writeElement("IsDeleted", change.isDeleted());
      if (!change.isDeleted()) {
        xml.writeEtag(summary.etag())
            .writeElement("Size", summary.size())
            .writeElement(
                "VersionId", change.versionId() == null ? null : change.versionId().format())
            .writeLastModified(summary.lastModifiedMillis());
      }
      xml.closeElement("Change");
    }
    request.sendResponse(S3Response.ofXml(xml));
  }

  private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> next) {
    step.thenAccept(next)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            fail(failure);
          }
        });
  }

  private static S3Exception createExpired() {
    return S3Error.CONTINUATION_TOKEN_EXPIRED.withMessage(
        "The changes since this token are no longer known. List again without a token.");
  }
}
