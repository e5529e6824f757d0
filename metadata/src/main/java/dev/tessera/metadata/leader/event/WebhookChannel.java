package dev.tessera.metadata.leader.event;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.event.EventRows;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.notification.DroppedEvents;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's delivery of one webhook's backlog. Each message is repeated until the receiver
 * acknowledges it, or until a trim that drops it has committed.
 */
final class WebhookChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(WebhookChannel.class);

  /** Events that fill no request wait until this long after the previous read. */
  private static final long LINGER_MILLIS = 50;

  private static final long MIN_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_RETRY_DELAY_MILLIS = 5_000;
  private static final int MAX_PAGE_EVENT_COUNT = Webhook.Limits.MAX.batchSize();
  private static final long LOG_PERIOD_MILLIS = 60_000;

  /** The webhook was removed, or is newer than this node's copy of the cluster state. */
  private static final Webhook.Limits UNREGISTERED_LIMITS =
      new Webhook.Limits(
          Webhook.Limits.DEFAULT.batchSize(),
          1,
          Webhook.Limits.DEFAULT.backlogCount(),
          Duration.ofHours(1).toMillis());

  private final LeaderTerm term;
  private final String name;
  private final WebhookMeters meters;

  /** The messages that were read and are not acknowledged, by their start index. */
  private final NavigableMap<Long, Message> pendingMessages = new TreeMap<>();

  private long nextReadIndex;
  private long nextSendIndex;
  private long nextReadMillis = Long.MIN_VALUE;
  private long nextFailureLogMillis = Long.MIN_VALUE;
  private long nextDropLogMillis = Long.MIN_VALUE;

  /** The messages that are in flight, or wait for their retry. */
  private int sendingCount;

  private boolean isReading;
  private boolean isTimerScheduled;
  private boolean isReporting;
  private @Nullable DroppedEvents reported;
  private long requestCount;
  private int failureCount;
  private String lastFailure = "";

  WebhookChannel(LeaderTerm term, String name) {
    this.term = term;
    this.name = name;
    meters = new WebhookMeters(term.getNode().metrics(), name, term.getGroupId());
  }

  void stop() {
    meters.removeGauges();
  }

  /** Sends and reads as many events as the limits allow. */
  void deliverEvents() {
    Outbox.Backlog backlog = updateBacklog();
    if (backlog == null || !term.isActive()) {
      return;
    }
    Webhook.Limits limits = getLimits();
    Map.Entry<Long, Message> next;
    while ((next = pendingMessages.ceilingEntry(nextSendIndex)) != null
        && sendingCount < limits.concurrency()) {
      nextSendIndex = next.getValue().endIndex();
      sendMessage(next.getValue());
    }
    if (next == null && !isReading && nextReadIndex < backlog.endIndex()) {
      readMessages(backlog, limits.batchSize());
    }
    DroppedEvents dropped = backlog.dropped();
    if (dropped != null
        && !isReporting
        && (reported == null || reported.startIndex() != dropped.startIndex())) {
      sendReport(dropped);
    }
  }

  /** Returns the trim of the acknowledged, expired and excess events, if there are any. */
  CompletableFuture<Optional<Outbox.Trim>> planTrim() {
    Outbox.Backlog backlog = updateBacklog();
    if (backlog == null) {
      meters.setBacklog(0, 0, 0);
      return completedFuture(Optional.empty());
    }
    long nowMillis = term.getWallClock().getMinMillis();
    long oldestMillis =
        pendingMessages.isEmpty()
            ? nowMillis
            : pendingMessages.firstEntry().getValue().getFirstMillis();
    DroppedEvents dropped = backlog.dropped();
    meters.setBacklog(
        backlog.endIndex() - getAcknowledgedIndex(),
        Math.max(0, nowMillis - oldestMillis),
        dropped == null ? 0 : dropped.count());
    if (dropped != null
        && findWebhook() == null
        && dropped.lastMillis() < nowMillis - Webhook.Limits.MAX.retentionMillis()) {
      reported = dropped; // No receiver is left for the report.
    }
    long cutoffMillis = nowMillis - getRetentionMillis();
    return oldestMillis >= cutoffMillis
        ? completedFuture(createTrim(0))
        : term.readSnapshot(view -> EventRows.findIndexAt(view, backlog, cutoffMillis))
            .thenApply(this::createTrim);
  }

  /** Notes that {@code trim} has committed. */
  void finishTrim(Outbox.Trim trim) {
    if (trim.droppedCount() > 0) {
      meters.droppedEvents.increment((double) trim.droppedCount());
      if (term.getMillis() >= nextDropLogMillis) {
        nextDropLogMillis = term.getMillis() + LOG_PERIOD_MILLIS;
        LOGGER.warn(
            "Dropped eventCount={} of webhook={} in groupId={}, beyond max-backlog={} or retentionMillis={}",
            trim.droppedCount(),
            name,
            term.getGroupId(),
            getLimits().backlogCount(),
            getRetentionMillis());
      }
    }
    deliverEvents();
  }

  TaskStatus getStatus() {
    Outbox.Backlog backlog = updateBacklog();
    return new TaskStatus(
        Webhook.formatTaskName(name, term.getGroupId()),
        0,
        requestCount,
        failureCount,
        failureCount == 0 ? "" : lastFailure,
        new TaskStatus.Backlog(
            backlog == null ? 0 : backlog.endIndex() - getAcknowledgedIndex(), "events"),
        0);
  }

  private Optional<Outbox.Trim> createTrim(long expiredIndex) {
    Outbox.Backlog backlog = updateBacklog();
    if (backlog == null) {
      return Optional.empty();
    }
    long endIndex =
        Math.max(
            Math.max(getAcknowledgedIndex(), expiredIndex),
            backlog.endIndex() - getLimits().backlogCount());
    long droppedCount = Math.max(0, endIndex - nextReadIndex);
    for (Message message : pendingMessages.headMap(endIndex).values()) {
      droppedCount += Math.min(message.endIndex(), endIndex) - message.startIndex();
    }
    DroppedEvents dropped = backlog.dropped();
    boolean endsReport =
        dropped != null && reported != null && reported.startIndex() == dropped.startIndex();
    return endIndex > backlog.startIndex() || endsReport
        ? Optional.of(new Outbox.Trim(name, endIndex, droppedCount, endsReport ? reported : null))
        : Optional.empty();
  }

  private long getAcknowledgedIndex() {
    return pendingMessages.isEmpty() ? nextReadIndex : pendingMessages.firstKey();
  }

  /** Returns the applied backlog, and forgets the events that it no longer has. */
  private Outbox.@Nullable Backlog updateBacklog() {
    Outbox.Backlog backlog = term.getState().getOutbox().findBacklog(name);
    long startIndex = backlog == null ? nextReadIndex : backlog.startIndex();
    nextReadIndex = Math.max(nextReadIndex, startIndex);
    while (!pendingMessages.isEmpty() && pendingMessages.firstKey() < startIndex) {
      Message message = pendingMessages.pollFirstEntry().getValue();
      if (message.endIndex() > startIndex) {
        pendingMessages.put(startIndex, message.removeEventsBefore(startIndex));
      }
    }
    return backlog;
  }

  private void readMessages(Outbox.Backlog backlog, int batchSize) {
    long count = Math.min(backlog.endIndex() - nextReadIndex, MAX_PAGE_EVENT_COUNT);
    long delayMillis = nextReadMillis > term.getMillis() ? nextReadMillis - term.getMillis() : 0;
    if (count < batchSize && delayMillis > 0) {
      scheduleDelivery(delayMillis);
      return;
    }
    long startIndex = nextReadIndex;
    long endIndex = startIndex + (count < batchSize ? count : count - count % batchSize);
    isReading = true;
    nextReadMillis = term.getMillis() + LINGER_MILLIS;
    Futures.onComplete(
        term.readSnapshot(view ->
            Message.splitPage(EventRows.readPage(view, backlog, startIndex, endIndex), batchSize)),
        messages -> {
          isReading = false;
          for (Message message : messages) {
            pendingMessages.put(message.startIndex(), message);
            nextReadIndex = Math.max(nextReadIndex, message.endIndex());
          }
          deliverEvents();
        },
        failure -> {
          isReading = false;
          term.logFailure("The read of events", failure);
        });
  }

  private void scheduleDelivery(long delayMillis) {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      term.schedule(
          delayMillis,
          () -> {
            isTimerScheduled = false;
            deliverEvents();
          });
    }
  }

  private void sendMessage(Message message) {
    sendingCount++;
    repeatRequest(
        () -> {
          Message remainder = findRemainder(message);
          return remainder == null ? null : remainder.content();
        },
        MIN_RETRY_DELAY_MILLIS,
        () -> {
          sendingCount--;
          Message remainder = findRemainder(message);
          if (remainder != null) {
            pendingMessages.remove(remainder.startIndex());
            meters.deliveredEvents.increment((double) remainder.countEvents());
          }
        });
  }

  /** Returns the events of {@code message} that are not dropped, or null. */
  private @Nullable Message findRemainder(Message message) {
    Map.Entry<Long, Message> entry = pendingMessages.lowerEntry(message.endIndex());
    return entry != null && entry.getKey() >= message.startIndex() ? entry.getValue() : null;
  }

  private void sendReport(DroppedEvents dropped) {
    isReporting = true;
    repeatRequest(
        () -> {
          Outbox.Backlog backlog = updateBacklog();
          return backlog == null || backlog.dropped() == null
              ? null
              : new EventMessage(
                  List.of(), new EventMessage.DropReport(term.getGroupId(), dropped));
        },
        MIN_RETRY_DELAY_MILLIS,
        () -> {
          isReporting = false;
          reported = dropped;
        });
  }

  /** Runs {@code onFinished} after an acknowledgement, or once {@code findContent} returns null. */
  private void repeatRequest(
      Supplier<@Nullable EventMessage> findContent, long retryDelayMillis, Runnable onFinished) {
    EventMessage content = findContent.get();
    if (content == null) {
      onFinished.run();
      deliverEvents();
      return;
    }
    Webhook webhook = findWebhook();
    CompletableFuture<?> response =
        webhook == null
            ? failedFuture(new IllegalStateException("The webhook is not registered"))
            : term.getNode().webhooks().sendMessage(webhook, content);
    Futures.onComplete(
        term.completeOnScheduler(response.thenApply(_ -> Empty.INSTANCE)),
        _ -> {
          requestCount++;
          failureCount = 0;
          onFinished.run();
          deliverEvents();
        },
        failure -> {
          failureCount++;
          lastFailure = String.valueOf(failure.getMessage());
          meters.failedRequests.increment();
          logFailure();
          long nextDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
          term.schedule(
              retryDelayMillis, () -> repeatRequest(findContent, nextDelayMillis, onFinished));
        });
  }

  private @Nullable Webhook findWebhook() {
    return term.getNode().webhooks().findWebhook(name);
  }

  private Webhook.Limits getLimits() {
    Webhook webhook = findWebhook();
    return webhook == null ? UNREGISTERED_LIMITS : webhook.limits();
  }

  private long getRetentionMillis() {
    return Math.min(
        getLimits().retentionMillis(),
        term.getNode().clusterMap().get().getErasure().computeRetentionMillis());
  }

  private void logFailure() {
    if (term.getMillis() >= nextFailureLogMillis) {
      nextFailureLogMillis = term.getMillis() + LOG_PERIOD_MILLIS;
      LOGGER.warn(
          "A request of groupId={} to webhook={} failed, and is repeated: {}",
          term.getGroupId(),
          name,
          lastFailure);
    }
  }
}
