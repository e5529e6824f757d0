package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.rpc.WireVersions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookTest {
  private final Webhook webhook =
      createWebhook("thumbnails", "https://worker.test/events?token=t0k3n");
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    cluster.startCluster(3);
  }

  private static Webhook createWebhook(String name, String url) {
    return new Webhook(name, url, List.of(Webhook.generateSecret()), Webhook.Limits.DEFAULT);
  }

  private static Edit addWebhook(int wireVersion, Webhook added) {
    ClusterState state =
        ClusterState.EMPTY.apply(
            new StateDelta(1, 0, 1, List.of(new StateChange.RaiseWireVersion(wireVersion))));
    return WebhookCommands.changeWebhook(
        state, new Command.ChangeWebhook(added.name(), null, added));
  }

  private void changeWebhook(Webhook expected, Webhook next) {
    cluster.network.await(
        cluster.admin.executeCommand(new Command.ChangeWebhook("thumbnails", expected, next)));
  }

  @Test
  void publishesEachChangeAndAuditsItWithoutSecrets() {
    CoordinatorClient storage = cluster.getClient("storage1");
    Webhook moved = createWebhook("thumbnails", "http://other.test:8000/");
    changeWebhook(null, webhook);
    assertThatThrownBy(() -> changeWebhook(null, moved)).hasMessageContaining("exists");
    changeWebhook(webhook, moved);
    assertThatThrownBy(() -> changeWebhook(webhook, null)).hasMessageContaining("was changed");
    cluster.network.runFor(3_000);
    assertThat(storage.findWebhook("thumbnails")).isEqualTo(moved);

    changeWebhook(moved, null);
    cluster.network.runFor(3_000);

    assertThat(storage.findWebhook("thumbnails")).isNull();
    assertThat(cluster.network.await(cluster.admin.readAuditLog(0)).toString())
        .containsSubsequence("AddWebhook", "https://worker.test", "UpdateWebhook", "RemoveWebhook")
        .doesNotContain("t0k3n", Webhook.SECRET_PREFIX);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "worker.test",
        "ftp://worker.test/",
        "http://",
        "http://user:password@worker.test/",
        "http://worker.test:99999/",
        "http://worker.test/a b",
        "http://worker.test/#a"
      })
  void rejectsAnInvalidUrl(String url) {
    assertThatThrownBy(() -> addWebhook(WireVersions.VERSION_4, createWebhook("name", url)))
        .hasMessageStartingWith("A URL has the form");
  }

  @Test
  void rejectsOtherInvalidWebhooks() {
    assertThatThrownBy(() -> addWebhook(WireVersions.VERSION_4 - 1, webhook))
        .hasMessageContaining("upgrade finalize");
    assertThatThrownBy(
            () -> addWebhook(WireVersions.VERSION_4, createWebhook("a\0b", webhook.url())))
        .hasMessageStartingWith("A webhook name");
    assertThatThrownBy(() ->
            addWebhook(
                WireVersions.VERSION_4,
                new Webhook("a", webhook.url(), List.of("whsec_AAAA"), Webhook.Limits.DEFAULT)))
        .hasMessageStartingWith("A secret");
    assertThatThrownBy(() ->
            addWebhook(
                WireVersions.VERSION_4,
                new Webhook(
                    "a", webhook.url(), webhook.secrets(), new Webhook.Limits(0, 1, 1, 1_000))))
        .hasMessageStartingWith("batch-size=0");
  }
}
