package dev.tessera.gateway.operation.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.AuditEvent.Category;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.Retention;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Operation;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the audit records of the changes that metadata groups commit. The coordinators save a
 * record first, so no such change lacks one. Confined to an event loop.
 */
public final class ChangeAuditor {
  private static final int MAX_BATCH_EVENTS = 1_000;
  private static final int MAX_QUEUED_BATCHES = 8;

  private record Batch(List<AuditEvent> events, CompletableFuture<Empty> saved) {}

  private final Function<List<AuditEvent>, CompletableFuture<?>> appendEvents;
  private final Deque<Batch> queue = new ArrayDeque<>();
  private boolean sending;

  public ChangeAuditor(Function<List<AuditEvent>, CompletableFuture<?>> appendEvents) {
    this.appendEvents = appendEvents;
  }

  /** Returns the events of {@code mutation}; none if the audit log does not record its kind. */
  static List<AuditEvent> listEvents(Request request, Mutation mutation) {
    return switch (mutation) {
      case Mutation.ChangeSettings change ->
          createEvent(
              request,
              Category.BUCKET,
              request.head.bucket(),
              describeSettings(request, change.settings()));
      case Mutation.SetRetention set ->
          createObjectEvent(
              request,
              mutation,
              set.versionId(),
              set.bypassesGovernance(),
              describeRetention(set.retention()) + " bypassGovernance=" + set.bypassesGovernance());
      case Mutation.SetLegalHold set ->
          createObjectEvent(
              request,
              mutation,
              set.versionId(),
              set.legalHold() != ObjectLock.LegalHold.ON,
              "legalHold=" + set.legalHold());
      case Mutation.DeleteVersion delete when delete.bypassesGovernance() ->
          createObjectEvent(request, mutation, delete.versionId(), true, "bypassGovernance=true");
      default -> List.of();
    };
  }

  /** Saves {@code events}, runs {@code write}, and adds a record if that is rejected. */
  CompletableFuture<MutationResult> recordAndWrite(
      Request request, List<AuditEvent> events, Supplier<CompletableFuture<MutationResult>> write) {
    AuditEvent event = events.getFirst();
    return CompletableFuture.allOf(
            events.stream().map(this::saveEvent).toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> request.recheckAuthorization())
        .thenCompose(_ -> write.get())
        .thenCompose(result -> {
          if (result.status() == MutationStatus.OK) {
            return completedFuture(result);
          }
          AuditEvent rejection =
              new AuditEvent(
                  event.category(),
                  event.actor(),
                  event.action() + "Rejected",
                  event.target(),
                  "reason=" + result.status() + " " + event.detail());
          return saveEvent(rejection).handle((_, _) -> result);
        });
  }

  private CompletableFuture<Empty> saveEvent(AuditEvent event) {
    if (queue.isEmpty() || queue.getLast().events.size() == MAX_BATCH_EVENTS) {
      if (queue.size() == MAX_QUEUED_BATCHES) {
        return CompletableFuture.failedFuture(Failures.createSlowDown());
      }
      queue.add(new Batch(new ArrayList<>(), new CompletableFuture<>()));
    }
    Batch batch = queue.getLast();
    batch.events.add(event);
    if (!sending) {
      sendNextBatch();
    }
    return batch.saved;
  }

  private void sendNextBatch() {
    Batch batch = queue.poll();
    sending = batch != null;
    if (batch != null) {
      Futures.onComplete(
          appendEvents.apply(batch.events).whenComplete((_, _) -> sendNextBatch()),
          _ -> batch.saved.complete(Empty.INSTANCE),
          batch.saved::completeExceptionally);
    }
  }

  private static List<AuditEvent> createObjectEvent(
      Request request,
      Mutation mutation,
      @Nullable VersionId id,
      boolean weakensLock,
      String detail) {
    return createEvent(
        request,
        weakensLock ? Category.BYPASS : Category.RETENTION,
        request.head.bucket() + "/" + new String(mutation.key().getName(), UTF_8),
        "versionId=" + (id == null ? "current" : id.format()) + " " + detail);
  }

  private static List<AuditEvent> createEvent(
      Request request, Category category, String target, String detail) {
    Operation operation = requireNonNull(request.operation);
    return AuditEvent.splitDetail(
        category, request.describeActor(), operation.getApiName(), target, detail);
  }

  private static String describeRetention(@Nullable Retention retention) {
    return retention == null
        ? "mode=none"
        : "mode="
            + retention.mode()
            + " retainUntil="
            + Instant.ofEpochMilli(retention.retainUntilMillis());
  }

  /** The rules can take hundreds of records, so only the request that sets them lists them. */
  private static String describeSettings(Request request, BucketSettings settings) {
    List<LifecycleRule> rules = settings.decodeRules();
    NotificationSettings notifications = settings.notifications();
    return "versioning=%s lockEnabled=%s defaultRetention=%s %s"
            .formatted(
                settings.versioning(),
                settings.lockEnabled(),
                settings.defaultRetention(),
                request.operation == Operation.PUT_BUCKET_LIFECYCLE_CONFIGURATION || rules.isEmpty()
                    ? "lifecycleRules=" + rules
                    : "lifecycleRuleCount=" + rules.size())
        + (settings.tenants() == null ? "" : " tenants=" + settings.tenants())
        + (request.operation == Operation.PUT_BUCKET_NOTIFICATION_CONFIGURATION
            ? " notificationRules=" + (notifications == null ? List.of() : notifications.rules())
            : "");
  }
}
