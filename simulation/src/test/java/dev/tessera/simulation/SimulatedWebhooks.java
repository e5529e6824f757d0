package dev.tessera.simulation;

import dev.tessera.metadata.leader.term.WebhookClient;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Two receivers. One fails and loses responses during the faults. The other is down until they end,
 * and its backlog overflows.
 */
final class SimulatedWebhooks implements WebhookClient {
  static final Webhook COMPLETE = createWebhook("complete", Long.MAX_VALUE / 2);
  static final Webhook OVERFLOWING = createWebhook("overflowing", 10);

  private final Simulator simulator;
  private final Map<String, List<EventMessage>> messagesByName = new TreeMap<>();
  private boolean isFailing = true;
  private boolean isOverflowingDown = true;

  SimulatedWebhooks(Simulator simulator) {
    this.simulator = simulator;
  }

  void stopFailures() {
    isFailing = false;
  }

  void startOverflowingReceiver() {
    isOverflowingDown = false;
  }

  /** Returns what the receiver has processed, with repetitions. */
  List<EventMessage> getMessages(Webhook webhook) {
    return messagesByName.computeIfAbsent(webhook.name(), _ -> new ArrayList<>());
  }

  @Override
  public Webhook findWebhook(String name) {
    return name.equals(COMPLETE.name()) ? COMPLETE : OVERFLOWING;
  }

  @Override
  public CompletableFuture<?> sendMessage(Webhook webhook, EventMessage message) {
    CompletableFuture<Empty> response = new CompletableFuture<>();
    simulator.scheduleWithin(
        0,
        isFailing && simulator.drawBoolean(0.1) ? 2_000 : 20,
        () -> {
          boolean isProcessed =
              !(isOverflowingDown && webhook.equals(OVERFLOWING))
                  && !(isFailing && simulator.drawBoolean(0.15));
          if (isProcessed) {
            getMessages(webhook).add(message);
          }
          if (isProcessed && !(isFailing && simulator.drawBoolean(0.1))) {
            response.complete(Empty.INSTANCE);
          } else {
            response.completeExceptionally(
                new RpcException(RpcException.Code.UNAVAILABLE, "status=503"));
          }
        });
    return response;
  }

  private static Webhook createWebhook(String name, long backlogCount) {
    return new Webhook(
        name,
        "",
        List.of(),
        new Webhook.Limits(3, 4, backlogCount, Webhook.Limits.MAX.retentionMillis()));
  }
}
