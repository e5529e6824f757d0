package dev.tessera.metadata.leader.event;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.stream.Stream;

/** The metrics of one group's delivery to one webhook. The counters outlast it. */
final class WebhookMeters {
  final Counter deliveredEvents;
  final Counter droppedEvents;
  final Counter failedRequests;

  private final MeterRegistry registry;
  private final List<Gauge> gauges;
  private volatile long backlogCount;
  private volatile long ageMillis;
  private volatile long unreportedCount;

  WebhookMeters(MeterRegistry registry, String webhookName, int groupId) {
    this.registry = registry;
    Tags tags = Tags.of("webhook", webhookName);
    deliveredEvents = registry.counter("tessera.webhook.delivered.events", tags);
    droppedEvents = registry.counter("tessera.webhook.dropped.events", tags);
    failedRequests = registry.counter("tessera.webhook.failed.requests", tags);
    Tags groupTags = tags.and("group", Integer.toString(groupId));
    gauges =
        Stream.of(
                Gauge.builder("tessera.webhook.backlog.events", () -> backlogCount),
                Gauge.builder("tessera.webhook.backlog.age.seconds", () -> ageMillis / 1_000.0),
                Gauge.builder("tessera.webhook.unreported.drops", () -> unreportedCount))
            .map(builder -> builder.tags(groupTags).register(registry))
            .toList();
  }

  void setBacklog(long newBacklogCount, long newAgeMillis, long newUnreportedCount) {
    backlogCount = newBacklogCount;
    ageMillis = newAgeMillis;
    unreportedCount = newUnreportedCount;
  }

  void removeGauges() {
    gauges.forEach(registry::remove);
  }
}
