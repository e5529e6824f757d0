package dev.tessera.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.command.Failures;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.encryption.EncryptionSettings;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.protocol.cluster.GatewayRpc;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A gateway's settings for server-side encryption, and the assembly of what they configure. */
final class EncryptionOptions {
  private static final long RELOAD_PERIOD_MILLIS = 1_000;

  @Option(
      names = "--master-keys",
      paramLabel = "FILE",
      description = "File from 'tessera master-key create', for SSE-S3; reloaded when it changes.")
  @Nullable Path keyFile;

  /**
   * This lets SSE-C work behind a proxy that terminates TLS. It is off by default, because the keys
   * then cross the network from the proxy in the clear (journal/encryption.md).
   */
  @Option(
      names = "--trust-tls-proxy",
      description = "Accept SSE-C over plain HTTP if the request has X-Forwarded-Proto: https.")
  boolean trustsTlsProxy;

  private MasterKeys initialKeys = MasterKeys.NONE;

  void readKeyFile(CommandSpec spec) {
    try {
      initialKeys = keyFile == null ? MasterKeys.NONE : MasterKeys.read(keyFile);
    } catch (IOException exception) {
      throw new ParameterException(
          spec.commandLine(), "master-keys: " + Failures.describe(exception), exception);
    }
  }

  EncryptionSettings startServices(Node node, RpcLoop loop, CoordinatorClient coordinator) {
    MasterKeyLoader loader =
        new MasterKeyLoader(
            keyFile,
            initialKeys,
            coordinator::getMap,
            command -> coordinator.executeCommand(loop.scheduler(), command));
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("master-keys").daemon().factory());
    thread.execute(DataKey::warmUpCipher);
    coordinator.addListener(thread, _ -> loader.checkActiveKey());
    thread.scheduleWithFixedDelay(
        () -> {
          loader.reloadFile();
          loader.checkActiveKey();
        },
        RELOAD_PERIOD_MILLIS,
        RELOAD_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
    Gauge.builder("tessera.master.key.missing", () -> loader.lacksActiveKey() ? 1 : 0)
        .register(node.getMeters());
    node.getServer()
        .register(
            GatewayRpc.LIST_MASTER_KEYS,
            _ -> completedFuture(new GatewayRpc.MasterKeyIds(loader.getKeys().listIds())));
    node.getServer()
        .register(GatewayRpc.REFRESH_STATE, _ -> coordinator.refreshState(loop.scheduler()));
    return new EncryptionSettings(
        loader.createKeyring(),
        trustsTlsProxy,
        () ->
            GatewayRefresher.refreshGateways(
                loop,
                coordinator.getMap(),
                coordinator.createBucketRegistry(loop.scheduler())::awaitPropagation));
  }
}
