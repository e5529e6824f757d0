package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.coordinator.RecordFile;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that back up and recover the coordinators' state. See docs/recovery.md. */
@Command(
    name = "state",
    description = "Back up and recover the placement, buckets and access keys.",
    subcommands = {
      StateCommand.Backup.class,
      StateCommand.Restore.class,
      StateCommand.Resume.class
    })
public final class StateCommand {
  /** The size limit of an RPC message, which also bounds a state that nodes can fetch. */
  private static final long MAX_BACKUP_BYTES = 64 << 20;

  private StateCommand() {}

  @Command(
      name = "backup",
      description = "Write the state to a new file with mode 600. It contains every secret key.")
  static final class Backup extends AdminCommand {
    @Parameters(paramLabel = "FILE", description = "The file to create.")
    @Nullable Path file;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) throws IOException {
      if (Files.exists(requireNonNull(file), LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(file.toString());
      }
      ClusterState state = connection.admin().fetchState().join();
      if (state.map().groups().isEmpty()) {
        throw new CommandException("The cluster has not formed yet; see 'tessera status'");
      }
      new RecordFile<>(file, StateDelta.class).write(state.toSnapshot());
      output.println("Saved " + describeState(state) + ".");
    }
  }

  @Command(
      name = "restore",
      description = "Give a backup to coordinators that wait. Rejects if a newer state is known.")
  static final class Restore extends AdminCommand {
    @Parameters(paramLabel = "FILE", description = "A file from 'tessera state backup'.")
    @Nullable Path file;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) throws IOException {
      ClusterState state = readBackup(requireNonNull(file));
      connection.admin().restoreState(state.toSnapshot()).join();
      output.println(
          "The coordinators have "
              + describeState(state)
              + ". A newer copy on a storage node replaces it. Run 'tessera status' for the next step.");
    }
  }

  @Command(
      name = "resume",
      description = "Let coordinators that wait continue with the newest state that is left.")
  static final class Resume extends AdminCommand {
    @Option(
        names = "--force",
        description = "Accept the loss. Without it, the command only describes the loss.")
    boolean force;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      try {
        connection.admin().resumeWithoutQuorum(/* force= */ false).join();
        output.println(
            "The coordinators do not wait for a copy of the state. Nothing was changed.");
      } catch (CompletionException failure) {
        if (!force || !RpcException.hasCode(failure, RpcException.Code.INVALID)) {
          throw failure;
        }
        connection.admin().resumeWithoutQuorum(/* force= */ true).join();
        output.println("The coordinators have resumed. Run 'tessera status'.");
      }
    }
  }

  static ClusterState readBackup(Path file) throws IOException {
    String rejection = "file=" + file + " is not an intact backup of the cluster state";
    if (Files.size(file) > MAX_BACKUP_BYTES || !Files.isRegularFile(file)) {
      throw new CommandException(rejection);
    }
    StateDelta snapshot;
    try {
      snapshot = new RecordFile<>(file, StateDelta.class).read().orElseThrow();
    } catch (UncheckedIOException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      // Another record type has a valid checksum, but does not decode.
      throw new CommandException(rejection + ": " + exception.getMessage());
    }
    ClusterState state = ClusterState.EMPTY.apply(snapshot);
    if (snapshot.baseVersion() != 0 || state.map().groups().isEmpty()) {
      throw new CommandException(rejection);
    }
    return state;
  }

  private static String describeState(ClusterState state) {
    return "stateVersion=%d, with %d buckets and %d keys"
        .formatted(state.version(), state.buckets().size(), state.accessKeys().size());
  }
}
