package dev.tessera.gateway.operation.notification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.operation.bucket.BucketSettingsOperations;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.notification.NotificationRule;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.server.S3Response;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** GetBucketNotificationConfiguration and PutBucketNotificationConfiguration. */
public record NotificationOperations(
    Store store, BucketSettingsOperations settings, Webhooks webhooks, String region) {
  /**
   * The gateway's copy of the registered webhooks.
   *
   * @param refresh completes on the event loop once {@code isRegistered} is up to date
   */
  public record Webhooks(Predicate<String> isRegistered, Supplier<CompletableFuture<?>> refresh) {}

  /** Any caller with access to the bucket may learn that it has no rule. */
  public CompletableFuture<S3Response> getConfiguration(Request request) {
    return settings
        .getSettings(request)
        .thenApply(current -> {
          NotificationSettings notifications = current.notifications();
          if (notifications == null) {
            return S3Response.ofXml(NotificationDocuments.writeRules(List.of()));
          }
          Authorizer.requireAction(
              request, Action.GET_BUCKET_NOTIFICATION, request.head.bucket(), "");
          return S3Response.ofXml(NotificationDocuments.writeRules(notifications.rules()));
        });
  }

  public CompletableFuture<S3Response> putConfiguration(Request request) {
    if (!store.metadata().allowsWireVersion(NotificationSettings.WIRE_VERSION)) {
      throw S3Error.NOT_IMPLEMENTED.withMessage("Notifications need `tessera upgrade finalize`.");
    }
    return store
        .bodies()
        .readBody(
            request, NotificationDocuments.MAX_DOCUMENT_BYTES, NotificationDocuments::parseRules)
        .thenCompose(this::requireWebhooks)
        .thenCompose(rules -> {
          NotificationSettings next =
              rules.isEmpty()
                  ? null
                  : new NotificationSettings(request.head.bucket(), region, rules);
          return settings.changeSettings(request, current -> current.withNotifications(next));
        })
        .thenApply(_ -> new S3Response(200));
  }

  private CompletableFuture<List<NotificationRule>> requireWebhooks(List<NotificationRule> rules) {
    if (findUnknownWebhook(rules).isEmpty()) {
      return completedFuture(rules);
    }
    return webhooks
        .refresh()
        .get()
        .thenApply(_ -> {
          Optional<String> name = findUnknownWebhook(rules);
          if (name.isPresent()) {
            throw S3Error.INVALID_ARGUMENT.withMessage(
                "webhook=%s is not registered. An operator adds it with `tessera webhook add`."
                    .formatted(name.get()));
          }
          return rules;
        });
  }

  private Optional<String> findUnknownWebhook(List<NotificationRule> rules) {
    return rules.stream()
        .map(NotificationRule::webhookName)
        .filter(webhooks.isRegistered().negate())
        .findFirst();
  }
}
