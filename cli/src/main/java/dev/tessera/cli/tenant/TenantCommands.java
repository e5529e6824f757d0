package dev.tessera.cli.tenant;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.endpoint.DocumentClient;
import dev.tessera.cli.endpoint.TargetOptions;
import dev.tessera.cli.tenant.TenantClient.Configuration;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.command.Json;
import dev.tessera.command.Sizes;
import dev.tessera.command.Table;
import dev.tessera.command.config.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/** The subcommands of {@code tessera bucket} for tenants. */
public final class TenantCommands {
  private static final int MAX_ATTEMPTS = 8;
  private static final ObjectWriter JSON_LINE =
      Json.MAPPER.writer().without(SerializationFeature.INDENT_OUTPUT);

  private TenantCommands() {}

  private static String formatQuota(@Nullable Long quotaBytes) {
    return quotaBytes == null ? "none" : Sizes.format(quotaBytes);
  }

  abstract static class TenantCommand implements Callable<Integer> {
    @Spec @Nullable CommandSpec spec;
    @Mixin TargetOptions target = new TargetOptions();

    @Parameters(index = "0", paramLabel = "BUCKET")
    @Nullable String bucket;

    abstract void runCommand(TenantClient client, PrintWriter output) throws InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
      try (TenantClient client =
          new TenantClient(target.createTarget(requireNonNull(bucket)), MAX_ATTEMPTS)) {
        runCommand(client, requireNonNull(spec).commandLine().getOut());
        return 0;
      } catch (DocumentClient.RequestFailedException failure) {
        throw new CommandException(Failures.describe(failure));
      }
    }

    Configuration requireConfiguration(@Nullable Configuration configuration) {
      if (configuration == null) {
        throw new CommandException(
            "The bucket has no tenants; enable them with 'tessera bucket tenants "
                + bucket
                + " --depth N'");
      }
      return configuration;
    }

    /** Returns null if {@code text} is {@code keyword}. */
    static @Nullable Long parseQuota(String text, String keyword) {
      try {
        return text.equals(keyword) ? null : new Units.SizeConverter().convert(text);
      } catch (TypeConversionException invalid) {
        throw new CommandException(invalid.getMessage() + ", or " + keyword);
      }
    }
  }

  /** {@code tessera bucket tenants}. */
  @Command(
      name = "tenants",
      description = "Show a bucket's tenant configuration, or enable or change it.")
  public static final class Configure extends TenantCommand {
    private static final long POLL_MILLIS = 500;

    @Option(
        names = "--depth",
        paramLabel = "N",
        description = "Enable tenants for good. Each is the first N segments of a key.")
    @Nullable Integer depth;

    @Option(
        names = "--default-quota",
        paramLabel = "SIZE|none",
        description = "The quota of each tenant without its own.")
    @Nullable String defaultQuota;

    @Option(
        names = "--deletion-retention",
        paramLabel = "DURATION",
        converter = Units.DurationConverter.class,
        description = "How long the changes list a deleted key; at most and at first 672h.")
    @Nullable Duration retention;

    @Option(names = "--wait", description = "Return once the existing objects are counted.")
    boolean waitsForCount;

    @Override
    void runCommand(TenantClient client, PrintWriter output) throws InterruptedException {
      Configuration current = client.getConfiguration();
      if (depth != null || defaultQuota != null || retention != null) {
        Configuration base =
            current == null && depth != null
                ? new Configuration(depth, null, null, null)
                : requireConfiguration(current);
        client.putConfiguration(
            new Configuration(
                depth == null ? base.depth() : depth,
                defaultQuota == null ? base.quotaBytes() : parseQuota(defaultQuota, "none"),
                retention == null
                    ? base.deletionRetentionSeconds()
                    : Long.valueOf(retention.toSeconds()),
                null));
        current = client.getConfiguration();
      }
      while (waitsForCount && !"Ready".equals(requireConfiguration(current).status())) {
        Thread.sleep(POLL_MILLIS);
        current = client.getConfiguration();
      }
      Configuration shown = requireConfiguration(current);
      output.println("Depth:               " + shown.depth());
      output.println("Default quota:       " + formatQuota(shown.quotaBytes()));
      output.println("Deletion retention:  " + shown.deletionRetentionSeconds() + "s");
      output.println("Status:              " + shown.status());
    }
  }

  /** {@code tessera bucket quota}. */
  @Command(name = "quota", description = "Set one tenant's quota.")
  public static final class SetQuota extends TenantCommand {
    @Parameters(index = "1", paramLabel = "TENANT", description = "Its prefix, such as u/alice/.")
    @Nullable String tenant;

    @Parameters(index = "2", paramLabel = "SIZE|default", description = "Such as 15GiB.")
    @Nullable String size;

    @Override
    void runCommand(TenantClient client, PrintWriter output) {
      Long quotaBytes = parseQuota(requireNonNull(size), "default");
      client.setQuota(requireNonNull(tenant), quotaBytes);
      output.println(
          quotaBytes == null
              ? "The tenant has the bucket's default quota"
              : "The quota is " + formatQuota(quotaBytes));
    }
  }

  /** {@code tessera bucket usage}. */
  @Command(name = "usage", description = "Show the usage and the quota of tenants.")
  public static final class ShowUsage extends TenantCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "PREFIX",
        description = "A tenant, or a shorter prefix. Default: all tenants.")
    @Nullable String prefix;

    @Option(
        names = "--json",
        description = "Print one line of JSON for each tenant, with exact sizes.")
    boolean printsJson;

    @Override
    void runCommand(TenantClient client, PrintWriter output) {
      String name = Objects.requireNonNullElse(prefix, "");
      if (name.chars().filter(character -> character == '/').count()
          >= requireConfiguration(client.getConfiguration()).depth()) {
        printEntries(List.of(client.getUsage(name)), output);
        return;
      }
      String token = "";
      do {
        TenantClient.Page<TenantClient.Usage> page = client.listUsage(name, token);
        printEntries(page.entries(), output);
        token = page.nextToken();
      } while (!token.isEmpty());
    }

    private void printEntries(List<TenantClient.Usage> entries, PrintWriter output) {
      if (printsJson) {
        entries.forEach(usage -> output.println(JSON_LINE.writeValueAsString(usage)));
        return;
      }
      Table table = new Table("TENANT", "OBJECTS", "CURRENT", "NONCURRENT", "UPLOADS", "QUOTA");
      entries.forEach(usage ->
          table.addRow(
              usage.prefix(),
              usage.objectCount(),
              Sizes.format(usage.currentBytes()),
              Sizes.format(usage.noncurrentBytes()),
              Sizes.format(usage.uploadBytes()),
              formatQuota(usage.quotaBytes())));
      table.print(output);
    }
  }

  /** {@code tessera bucket changes}. */
  @Command(
      name = "changes",
      description = "Print a line of JSON for each changed key, and then one with the next token.")
  public static final class ListChanges extends TenantCommand {
    @Parameters(
        index = "1",
        paramLabel = "PREFIX",
        description = "A tenant, or a prefix below one.")
    @Nullable String prefix;

    @Option(
        names = "--token",
        paramLabel = "TOKEN",
        description = "Continue after an earlier run. Default: list all objects.")
    @Nullable String firstToken;

    @Option(names = "--follow", description = "Keep waiting for further changes.")
    boolean follows;

    @Override
    void runCommand(TenantClient client, PrintWriter output) {
      String token = Objects.requireNonNullElse(firstToken, "");
      TenantClient.Page<TenantClient.Change> page;
      do {
        page =
            client.listChanges(
                requireNonNull(prefix), token, follows ? TenantClient.MAX_WAIT_SECONDS : 0);
        page.entries().forEach(change -> output.println(JSON_LINE.writeValueAsString(change)));
        if (!page.isTruncated() && !(follows && page.nextToken().equals(token))) {
          output.println(JSON_LINE.writeValueAsString(Map.of("nextToken", page.nextToken())));
        }
        token = page.nextToken();
      } while ((follows || page.isTruncated()) && !output.checkError());
    }
  }
}
