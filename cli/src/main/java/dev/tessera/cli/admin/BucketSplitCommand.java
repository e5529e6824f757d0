package dev.tessera.cli.admin;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.command.config.Units;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.GroupPlacement;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Spreads a bucket over metadata groups. It is idempotent, so an interrupted one can run again. */
@Command(
    name = "split",
    description = "Spread a bucket's key ranges over the metadata groups before its load arrives.")
final class BucketSplitCommand extends AdminCommand {
  private static final Duration MAX_KEEP_DURATION = Duration.ofDays(365);

  @Parameters(paramLabel = "BUCKET")
  @Nullable String name;

  @Option(
      names = "--at",
      paramLabel = "KEY",
      description = "The first key of a range. Repeat it for each range after the first.")
  List<String> boundaries = List.of();

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Number of equal ranges, instead of --at. Default: one for each group.")
  @Nullable Integer count;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "What the keys of those ranges start with, such as users/. Default: none.")
  @Nullable String prefix;

  @Option(
      names = "--characters",
      paramLabel = "TEXT",
      description =
          "The equally likely characters that follow that prefix. Default: "
              + SplitPlan.HEX_DIGITS
              + ".")
  @Nullable String characters;

  @Option(
      names = "--keep",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      defaultValue = "168h",
      description = "How long the balancer merges none of the ranges, even if they are empty.")
  Duration keepDuration = Duration.ZERO;

  @Override
  protected void runCommand(Connection connection, PrintWriter output) throws InterruptedException {
    if (keepDuration.compareTo(MAX_KEEP_DURATION) > 0) {
      throw new CommandException("--keep must be at most " + MAX_KEEP_DURATION.toHours() + "h");
    }
    ClusterState state = connection.admin().fetchState().join();
    Bucket bucket = state.buckets().get(name);
    if (bucket == null || bucket.deleting()) {
      throw new CommandException("No bucket is named " + name);
    }
    if (!state.map().allowsWireVersion(MoveRpc.SEGMENT_EXPORT_VERSION)) {
      throw new CommandException("No range moves before 'tessera upgrade finalize'");
    }
    List<GroupPlacement> groups = state.map().groups();
    List<String> names = listBoundaries(groups.size());
    RangeAssigner assigner = new RangeAssigner(connection, groups);
    List<KeyRange> ranges =
        SplitPlan.listRanges(
            bucket.id(),
            SplitPlan.alignBoundaries(names, assigner.readSettings(bucket.id()).tenants()),
            groups.size());
    List<Integer> groupIds =
        SplitPlan.orderGroups(groups, assigner.findOwnerId(ranges.getFirst().start()));
    for (int index = 0; index < ranges.size(); index++) {
      KeyRange range = ranges.get(index);
      assigner.keepRanges(groupIds.get(index), bucket.id(), keepDuration);
      assigner.assignRange(range, groupIds.get(index));
      output.printf(
          "Group %d has the keys from %s%n",
          groupIds.get(index), index == 0 ? "the start" : SplitPlan.formatName(range.start()));
      output.flush();
    }
  }

  private List<String> listBoundaries(int groupCount) {
    if (boundaries.isEmpty()) {
      return SplitPlan.divideEvenly(
          prefix == null ? "" : prefix,
          characters == null ? SplitPlan.HEX_DIGITS : characters,
          count == null ? groupCount : count,
          groupCount);
    }
    if (count != null || prefix != null || characters != null) {
      throw new CommandException("--at excludes --count, --prefix and --characters");
    }
    return boundaries;
  }
}
