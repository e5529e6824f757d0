package dev.tessera.metadata.leader.event;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Delivers the {@link Outbox} of a group, independently for each webhook, and trims it. */
public final class EventDelivery {
  /** The next leader repeats what was acknowledged since the last trim. */
  private static final long TRIM_PERIOD_MILLIS = 500;

  private final LeaderTerm term;
  private final Map<String, WebhookChannel> channels = new TreeMap<>();

  public EventDelivery(LeaderTerm term) {
    this.term = term;
  }

  /**
   * Gives each metric a series without a webhook, so that alert rules can be checked against it.
   */
  public static void registerMetrics(MeterRegistry registry) {
    var _ = new WebhookMeters(registry, "", 0);
  }

  public void start() {
    deliverEvents();
    term.repeatTask(TRIM_PERIOD_MILLIS, "The event delivery", this::trimOutbox);
  }

  public void stop() {
    channels.values().forEach(WebhookChannel::stop);
  }

  /** Starts the delivery of the events that were applied since the last call. */
  public void deliverEvents() {
    // A batch may finish after the term, whose gauges are removed by then.
    if (term.isActive()) {
      for (Outbox.Backlog backlog : term.getState().getOutbox().backlogs()) {
        channels
            .computeIfAbsent(backlog.webhookName(), name -> new WebhookChannel(term, name))
            .deliverEvents();
      }
    }
  }

  public List<TaskStatus> describeTasks() {
    return channels.values().stream().map(WebhookChannel::getStatus).toList();
  }

  private CompletableFuture<?> trimOutbox() {
    deliverEvents();
    List<CompletableFuture<Optional<Outbox.Trim>>> plans =
        channels.values().stream().map(WebhookChannel::planTrim).toList();
    return CompletableFuture.allOf(plans.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> proposeTrims(plans.stream().flatMap(plan -> plan.join().stream()).toList()));
  }

  private CompletableFuture<?> proposeTrims(List<Outbox.Trim> trims) {
    if (trims.isEmpty() || term.getLog().isDiskExhausted()) {
      return completedFuture(Empty.INSTANCE);
    }
    return term.propose(new GroupCommand.TrimOutbox(trims))
        .thenRun(() ->
            trims.forEach(
                trim -> requireNonNull(channels.get(trim.webhookName())).finishTrim(trim)));
  }
}
