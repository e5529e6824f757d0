package dev.tessera.coordinator;

import static dev.tessera.coordinator.Edit.checkArgument;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.Webhook;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;

/** The rules of the webhook command. No message repeats a URL or a secret. */
final class WebhookCommands {
  /** Each backlog is a part of its group's state row, which every log entry rewrites. */
  static final int MAX_WEBHOOK_COUNT = 64;

  private static final int MAX_URL_LENGTH = 2_048;
  private static final int MAX_PORT = 65_535;
  private static final int MIN_SECRET_BYTES = 24;
  private static final int MAX_SECRET_BYTES = 64;
  private static final long MIN_RETENTION_MILLIS = 1_000;
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,62}");

  private WebhookCommands() {}

  static Edit changeWebhook(ClusterState state, Command.ChangeWebhook command) {
    checkArgument(
        state.map().allowsWireVersion(Webhook.WIRE_VERSION),
        "Webhooks need 'tessera upgrade finalize'");
    String name = command.name();
    checkArgument(
        NAME.matcher(name).matches(),
        "A webhook name has 1 to 63 lowercase letters, digits, '.', '_' or '-', and starts with a letter or digit");
    Webhook current = state.webhooks().get(name);
    checkArgument(
        Objects.equals(current, command.expected()),
        command.expected() == null
            ? "webhook=" + name + " exists"
            : "webhook=" + name + " was changed by another command; repeat this one");
    Webhook webhook = command.webhook();
    if (webhook != null) {
      checkArgument(webhook.name().equals(name), "webhook=" + name + " cannot be renamed");
      checkArgument(
          current != null || state.webhooks().size() < MAX_WEBHOOK_COUNT,
          "The cluster has its maximum webhookCount=" + MAX_WEBHOOK_COUNT);
      checkArgument(
          isValidUrl(webhook.url()),
          "A URL has the form http[s]://HOST[:PORT][/PATH][?QUERY], without a user name or password, and at most %d characters"
              .formatted(MAX_URL_LENGTH));
      checkArgument(
          !webhook.secrets().isEmpty()
              && webhook.secrets().size() <= 2
              && webhook.secrets().stream().allMatch(WebhookCommands::isValidSecret),
          "A secret is %s and the Base64 of %d to %d bytes"
              .formatted(Webhook.SECRET_PREFIX, MIN_SECRET_BYTES, MAX_SECRET_BYTES));
      checkLimits(webhook.limits());
    }
    return Objects.equals(current, webhook)
        ? Edit.NONE
        : Edit.of(new StateChange.PutWebhook(name, webhook));
  }

  private static void checkLimits(Webhook.Limits limits) {
    Webhook.Limits max = Webhook.Limits.MAX;
    checkCount("batch-size", limits.batchSize(), max.batchSize());
    checkCount("concurrency", limits.concurrency(), max.concurrency());
    checkCount("max-backlog", limits.backlogCount(), max.backlogCount());
    checkArgument(
        limits.retentionMillis() >= MIN_RETENTION_MILLIS
            && limits.retentionMillis() <= max.retentionMillis(),
        "The retention must be from 1s to %dh"
            .formatted(Duration.ofMillis(max.retentionMillis()).toHours()));
  }

  private static void checkCount(String name, long count, long maxCount) {
    checkArgument(
        count >= 1 && count <= maxCount, name + "=" + count + " must be from 1 to " + maxCount);
  }

  private static boolean isValidUrl(String url) {
    try {
      URI uri = new URI(url);
      return url.length() <= MAX_URL_LENGTH
          && ("http".equals(uri.getScheme()) || "https".equals(uri.getScheme()))
          && uri.getHost() != null
          && uri.getPort() <= MAX_PORT
          && uri.getRawUserInfo() == null
          && uri.getRawFragment() == null;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private static boolean isValidSecret(String secret) {
    try {
      int length = Webhook.decodeSecret(secret).length;
      return length >= MIN_SECRET_BYTES && length <= MAX_SECRET_BYTES;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
