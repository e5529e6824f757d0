package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.command.Json;
import dev.tessera.command.Table;
import dev.tessera.command.config.Units;
import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.task.TaskRpc;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for webhooks. */
@CommandLine.Command(
    name = "webhook",
    description = "Manage the URLs to which buckets can send their events.",
    subcommands = {
      WebhookCommand.Add.class,
      WebhookCommand.ListWebhooks.class,
      WebhookCommand.Update.class,
      WebhookCommand.Remove.class
    })
public final class WebhookCommand {
  static final class LimitOptions {
    @Option(
        names = "--batch-size",
        paramLabel = "N",
        description = "The most events in a request; at first 100.")
    @Nullable Integer batchSize;

    @Option(
        names = "--concurrency",
        paramLabel = "N",
        description = "The most requests that each metadata group has in flight; at first 8.")
    @Nullable Integer concurrency;

    @Option(
        names = "--max-backlog",
        paramLabel = "N",
        description = "The most events that wait in each metadata group; at first 10000000.")
    @Nullable Long backlogCount;

    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        converter = Units.DurationConverter.class,
        description = "The age at which an undelivered event is dropped; at first 72h.")
    @Nullable Duration retention;

    Webhook.Limits overrideLimits(Webhook.Limits base) {
      return new Webhook.Limits(
          requireNonNullElse(batchSize, base.batchSize()),
          requireNonNullElse(concurrency, base.concurrency()),
          requireNonNullElse(backlogCount, base.backlogCount()),
          retention == null ? base.retentionMillis() : retention.toMillis());
    }
  }

  /** Throws before a command is sent that a node of an earlier release could not decode. */
  public static ClusterState fetchFinalizedState(CoordinatorAdmin admin) {
    ClusterState state = admin.fetchState().join();
    if (!state.map().allowsWireVersion(Webhook.WIRE_VERSION)) {
      throw new CommandException("Webhooks need 'tessera upgrade finalize' first");
    }
    return state;
  }

  abstract static class Change extends AdminCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The webhook's name.")
    String name = "";

    Webhook fetchWebhook(Connection connection) {
      Webhook webhook = fetchFinalizedState(connection.admin()).webhooks().get(name);
      if (webhook == null) {
        throw new CommandException("No webhook has that name; see 'tessera webhook list'");
      }
      return webhook;
    }

    /** Returns the first state version that includes the change. */
    long saveWebhook(Connection connection, @Nullable Webhook previous, @Nullable Webhook webhook) {
      return connection
          .admin()
          .executeCommand(new Command.ChangeWebhook(name, previous, webhook))
          .join();
    }

    static void awaitStorageNodes(Connection connection, long version) {
      try {
        connection.admin().awaitPropagation(version).join();
      } catch (CompletionException _) {
        throw new CommandException(
            "The change is saved, but some storage nodes have not confirmed it. They use the old webhook until they reach a coordinator.");
      }
    }

    static void printSecret(Webhook webhook, boolean printsJson, PrintWriter output) {
      String secret = webhook.secrets().getFirst();
      if (printsJson) {
        output.println(
            Json.MAPPER.writeValueAsString(
                new TreeMap<>(Map.of("arn", webhook.formatArn(), "secret", secret))));
      } else {
        output.println("WEBHOOK_ARN=" + webhook.formatArn());
        output.println("WEBHOOK_SECRET=" + secret);
      }
    }
  }

  @CommandLine.Command(
      name = "add",
      description =
          "Register a webhook, and print its ARN and secret. The secret is not shown again.")
  static final class Add extends Change {
    @Parameters(
        index = "1",
        paramLabel = "URL",
        description = "Where the storage nodes post the events.")
    String url = "";

    @Mixin LimitOptions limits = new LimitOptions();

    @Option(names = "--json", description = "Print JSON instead of text.")
    boolean printsJson;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      fetchFinalizedState(connection.admin());
      Webhook webhook =
          new Webhook(
              name,
              url,
              List.of(Webhook.generateSecret()),
              limits.overrideLimits(Webhook.Limits.DEFAULT));
      saveWebhook(connection, null, webhook);
      printSecret(webhook, printsJson, output);
    }
  }

  @CommandLine.Command(
      name = "update",
      description = "Change a webhook's URL, limits or secret. Its backlog stays.")
  static final class Update extends Change {
    @Option(
        names = "--url",
        paramLabel = "URL",
        description = "Where the storage nodes post the events.")
    @Nullable String url;

    @Mixin LimitOptions limits = new LimitOptions();

    @Option(
        names = "--rotate-secret",
        description =
            "Print a new secret. Requests are then signed with it and with the previous one.")
    boolean rotatesSecret;

    @Option(names = "--remove-previous-secret", description = "Sign only with the newest secret.")
    boolean removesPreviousSecret;

    @Option(names = "--json", description = "Print a new secret as JSON.")
    boolean printsJson;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      Webhook previous = fetchWebhook(connection);
      List<String> secrets =
          rotatesSecret
              ? List.of(Webhook.generateSecret(), previous.secrets().getFirst())
              : previous.secrets();
      Webhook webhook =
          new Webhook(
              name,
              requireNonNullElse(url, previous.url()),
              removesPreviousSecret ? secrets.subList(0, 1) : secrets,
              limits.overrideLimits(previous.limits()));
      long version = saveWebhook(connection, previous, webhook);
      if (rotatesSecret) {
        printSecret(webhook, printsJson, output);
        output.flush();
      }
      awaitStorageNodes(connection, version);
      if (!rotatesSecret) {
        output.println("Saved");
      }
    }
  }

  @CommandLine.Command(
      name = "remove",
      description = "Remove a webhook. Its events are dropped when they are an hour old.")
  static final class Remove extends Change {
    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      awaitStorageNodes(connection, saveWebhook(connection, fetchWebhook(connection), null));
      output.println("Removed. Also remove its rules with 'tessera bucket notifications'.");
    }
  }

  @CommandLine.Command(
      name = "list",
      description = "List the webhooks with their backlogs, without secrets.")
  static final class ListWebhooks extends AdminCommand {
    private static final long TIMEOUT_MILLIS = 5_000;

    /** {@code failure} is that of a group whose last request has failed, or null. */
    record Row(
        String name,
        String url,
        int secretCount,
        Webhook.Limits limits,
        long backlogCount,
        @Nullable String failure) {}

    @Option(names = "--json", description = "Print JSON instead of a table.")
    boolean printsJson;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      ClusterState state = fetchFinalizedState(connection.admin());
      List<TaskStatus> tasks = fetchTasks(connection, state.map());
      List<Row> rows =
          state.webhooks().values().stream()
              .sorted(Comparator.comparing(Webhook::name))
              .map(webhook -> createRow(webhook, state.map(), tasks))
              .toList();
      if (printsJson) {
        output.println(Json.MAPPER.writeValueAsString(rows));
        return;
      }
      Table table =
          new Table(
              "NAME",
              "URL",
              "BATCH",
              "CONCURRENCY",
              "MAX-BACKLOG",
              "RETENTION",
              "BACKLOG",
              "FAILURE");
      for (Row row : rows) {
        table.addRow(
            row.name,
            row.url,
            row.limits.batchSize(),
            row.limits.concurrency(),
            row.limits.backlogCount(),
            Duration.ofMillis(row.limits.retentionMillis())
                .toString()
                .substring(2)
                .toLowerCase(Locale.ROOT),
            row.backlogCount,
            row.failure);
      }
      table.print(output);
    }

    /** A node that does not respond soon leads no group. */
    private static List<TaskStatus> fetchTasks(Connection connection, ClusterMap map) {
      List<CompletableFuture<TaskRpc.TaskList>> calls =
          map.nodes().stream()
              .filter(node -> node.role() == NodeInfo.Role.STORAGE && node.live())
              .map(node ->
                  connection
                      .loop()
                      .call(
                          node.ref().address(), TaskRpc.LIST_TASKS, Empty.INSTANCE, TIMEOUT_MILLIS))
              .toList();
      return Futures.collectSuccesses(calls).join().stream()
          .flatMap(list -> list.tasks().stream())
          .toList();
    }

    private static Row createRow(Webhook webhook, ClusterMap map, List<TaskStatus> allTasks) {
      Set<String> names =
          map.groups().stream()
              .map(group -> Webhook.formatTaskName(webhook.name(), group.id()))
              .collect(Collectors.toSet());
      List<TaskStatus> tasks =
          allTasks.stream().filter(task -> names.contains(task.name())).toList();
      return new Row(
          webhook.name(),
          webhook.url(),
          webhook.secrets().size(),
          webhook.limits(),
          tasks.stream().mapToLong(task -> requireNonNull(task.backlog()).count()).sum(),
          tasks.stream()
              .filter(task -> task.failureCount() > 0)
              .map(TaskStatus::failure)
              .findAny()
              .orElse(null));
    }
  }
}
