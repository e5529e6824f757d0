package dev.tessera.metadata.leader.term;

import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.notification.EventMessage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's access to the registered webhooks. */
public interface WebhookClient {
  /** For a node that knows of no webhook. */
  WebhookClient NONE =
      new WebhookClient() {
        @Override
        public @Nullable Webhook findWebhook(String name) {
          return null;
        }

        @Override
        public CompletableFuture<?> sendMessage(Webhook webhook, EventMessage message) {
          throw new IllegalStateException("webhook=" + webhook.name() + " is not registered");
        }
      };

  /** Returns null if the node's copy of the cluster state has no such webhook. */
  @Nullable Webhook findWebhook(String name);

  /**
   * Never blocks. The result completes on any thread within a timeout, and succeeds only if the
   * receiver has acknowledged {@code message}.
   */
  CompletableFuture<?> sendMessage(Webhook webhook, EventMessage message);
}
