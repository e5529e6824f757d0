package dev.tessera.cli.notification;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.endpoint.DocumentClient;
import dev.tessera.cli.endpoint.TargetOptions;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.command.Json;
import dev.tessera.command.Table;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tessera bucket notifications}. */
@CommandLine.Command(
    name = "notifications",
    description = "Show the rules that send a bucket's events to webhooks, or add or remove one.")
public final class NotificationsCommand implements Callable<Integer> {
  static final class NewRule {
    @Option(
        names = "--add",
        required = true,
        paramLabel = "WEBHOOK",
        description = "Add a rule for this webhook.")
    @Nullable String webhook;

    @Option(
        names = "--events",
        required = true,
        split = ",",
        paramLabel = "EVENT",
        description = "Such as 's3:ObjectCreated:*,s3:ObjectRemoved:*'.")
    List<String> events = new ArrayList<>();

    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        description = "Only keys that start with this.")
    String prefix = "";

    @Option(names = "--suffix", paramLabel = "TEXT", description = "Only keys that end with this.")
    String suffix = "";

    @Option(
        names = "--id",
        paramLabel = "ID",
        description =
            "The events' configurationId. A rule with this ID is replaced. Default: a random one.")
    String id = "";
  }

  @Spec @Nullable CommandSpec spec;

  @Mixin TargetOptions target = new TargetOptions();

  @Parameters(index = "0", paramLabel = "BUCKET")
  @Nullable String bucket;

  @ArgGroup(exclusive = false)
  @Nullable NewRule newRule;

  @Option(names = "--remove", paramLabel = "ID", description = "Remove the rule with this ID.")
  List<String> removedIds = new ArrayList<>();

  @Option(names = "--clear", description = "Remove all existing rules.")
  boolean clearsRules;

  @Option(names = "--json", description = "Print JSON instead of a table.")
  boolean printsJson;

  @Override
  public Integer call() throws IOException {
    try (NotificationClient client =
        new NotificationClient(target.createTarget(requireNonNull(bucket)))) {
      if (newRule != null || clearsRules || !removedIds.isEmpty()) {
        client.putRules(changeRules(clearsRules ? List.of() : client.getRules()));
      }
      printRules(client.getRules(), requireNonNull(spec).commandLine().getOut());
      return 0;
    } catch (DocumentClient.RequestFailedException failure) {
      throw new CommandException(Failures.describe(failure));
    }
  }

  private List<NotificationClient.Rule> changeRules(List<NotificationClient.Rule> current) {
    List<NotificationClient.Rule> rules = new ArrayList<>(current);
    for (String id : removedIds) {
      if (!rules.removeIf(rule -> rule.id().equals(id))) {
        throw new CommandException("The bucket has no rule with id=" + id);
      }
    }
    NewRule added = newRule;
    if (added != null) {
      rules.removeIf(rule -> rule.id().equals(added.id));
      rules.add(
          new NotificationClient.Rule(
              added.id,
              requireNonNull(added.webhook),
              added.events,
              encodeAffix(added.prefix),
              encodeAffix(added.suffix)));
    }
    return rules;
  }

  /** Encodes only the characters that a filter would otherwise decode. */
  private static String encodeAffix(String text) {
    return text.replace("%", "%25").replace("+", "%2B");
  }

  private void printRules(List<NotificationClient.Rule> rules, PrintWriter output) {
    if (printsJson) {
      output.println(Json.MAPPER.writeValueAsString(rules));
    } else if (rules.isEmpty()) {
      output.println("The bucket has no notification rules");
    } else {
      Table table = new Table("ID", "WEBHOOK", "EVENTS", "PREFIX", "SUFFIX");
      rules.forEach(rule ->
          table.addRow(
              rule.id(),
              rule.webhook(),
              String.join(",", rule.events()),
              rule.prefix().isEmpty() ? null : rule.prefix(),
              rule.suffix().isEmpty() ? null : rule.suffix()));
      table.print(output);
    }
  }
}
