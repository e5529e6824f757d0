package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.cli.notification.NotificationsCommand;
import dev.tessera.cli.tenant.TenantCommands;
import dev.tessera.command.CommandException;
import dev.tessera.command.Json;
import dev.tessera.command.Sizes;
import dev.tessera.command.Table;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.metadata.UsageRpc.RangeUsage;
import dev.tessera.rpc.WireVersions;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that inspect and split buckets. S3 clients create and delete them. */
@Command(
    name = "bucket",
    description =
        "Show buckets, their sizes and their lost objects; split one; manage its tenants.",
    subcommands = {
      BucketCommand.ListBuckets.class,
      BucketCommand.Info.class,
      BucketCommand.LostObjects.class,
      BucketSplitCommand.class,
      NotificationsCommand.class,
      TenantCommands.Configure.class,
      TenantCommands.SetQuota.class,
      TenantCommands.ShowUsage.class,
      TenantCommands.ListChanges.class
    })
public final class BucketCommand {
  private static String formatCreationTime(Bucket bucket) {
    return Instant.ofEpochMilli(bucket.createdMillis()).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  @Command(
      name = "list",
      description = "List the buckets with their object counts and sizes. A ~ marks an estimate.")
  static final class ListBuckets extends AdminCommand {
    @Option(
        names = "--no-count",
        description = "Do not count objects, which needs the metadata groups.")
    boolean skipsCount;

    @Override
    protected void runCommand(Connection connection, PrintWriter output)
        throws InterruptedException {
      BucketScanner scanner = new BucketScanner(connection);
      Table table = new Table("BUCKET", "CREATED", "OBJECTS", "SIZE");
      ClusterState state = connection.admin().fetchState().join();
      for (Bucket bucket : state.listBuckets()) {
        RangeUsage usage = skipsCount ? null : readUsage(scanner, bucket, state);
        String mark = usage == null || usage.isExact() ? "" : "~";
        table.addRow(
            bucket.name(),
            formatCreationTime(bucket),
            usage == null ? null : mark + usage.objectCount(),
            usage == null ? null : mark + Sizes.format(usage.objectBytes()));
      }
      table.print(output);
    }

    private static RangeUsage readUsage(BucketScanner scanner, Bucket bucket, ClusterState state)
        throws InterruptedException {
      if (state.map().allowsWireVersion(WireVersions.VERSION_4)) {
        return scanner.estimateBucket(bucket);
      }
      BucketScanner.Usage usage = scanner.measureBucket(bucket);
      return new RangeUsage(usage.objectCount(), usage.objectBytes(), /* isExact= */ true);
    }
  }

  @Command(
      name = "lost-objects",
      description = "List the objects with a blob of which no live replica has an intact copy.")
  static final class LostObjects extends AdminCommand {
    @Override
    protected void runCommand(Connection connection, PrintWriter output)
        throws InterruptedException {
      int unreferencedCount =
          new LostObjectFinder(connection)
              .findObjects(
                  connection.admin().getFormedStatus().join(),
                  object -> output.println(object.formatLine()),
                  () -> false);
      if (unreferencedCount > 0) {
        requireNonNull(spec)
            .commandLine()
            .getErr()
            .println(unreferencedCount + " lost blobs belong to no object, and will be collected.");
      }
    }
  }

  @Command(
      name = "info",
      description = "Show one bucket's object count, size, metadata groups and keys.")
  static final class Info extends AdminCommand {
    @Parameters(paramLabel = "BUCKET")
    @Nullable String name;

    @Option(names = "--json", description = "Print JSON instead of text.")
    boolean printsJson;

    /** The output of {@code --json}. */
    record Report(
        String name,
        String created,
        long objectCount,
        long objectBytes,
        Set<Integer> groupIds,
        List<String> keyIds) {}

    @Override
    protected void runCommand(Connection connection, PrintWriter output)
        throws InterruptedException {
      ClusterState state = connection.admin().fetchState().join();
      Bucket bucket = state.buckets().get(name);
      if (bucket == null) {
        throw new CommandException("No bucket is named " + name);
      }
      BucketScanner.Usage usage = new BucketScanner(connection).measureBucket(bucket);
      List<String> keyIds =
          state.accessKeys().values().stream()
              .filter(
                  key -> key.grants().stream().anyMatch(grant -> grant.coversBucket(bucket.name())))
              .map(AccessKey::id)
              .sorted()
              .toList();
      Report report =
          new Report(
              bucket.name(),
              formatCreationTime(bucket),
              usage.objectCount(),
              usage.objectBytes(),
              usage.groupIds(),
              keyIds);
      if (printsJson) {
        output.println(Json.MAPPER.writeValueAsString(report));
        return;
      }
      output.println("Bucket:   " + report.name() + (bucket.deleting() ? " (being deleted)" : ""));
      output.println("Created:  " + report.created());
      output.println("Objects:  " + report.objectCount());
      output.println(
          "Size:     "
              + Sizes.format(report.objectBytes())
              + " ("
              + report.objectBytes()
              + " bytes)");
      output.println("Groups:   " + report.groupIds());
      output.println("Keys:     " + report.keyIds());
    }
  }
}
