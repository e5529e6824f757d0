package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.CommandException;
import dev.tessera.command.PrivateFiles;
import dev.tessera.gateway.encryption.MasterKey;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates and rotates the master keys of SSE-S3. */
@Command(
    name = "master-key",
    description = "Manage the master keys of server-side encryption.",
    subcommands = {
      MasterKeyCommand.Rotate.class,
      MasterKeyCommand.Prune.class,
      MasterKeyCommand.Status.class
    })
public final class MasterKeyCommand {
  @Spec @Nullable CommandSpec spec;

  @Command(name = "create", description = "Create the master key file that every gateway needs.")
  void createFile(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    if (Files.exists(file)) {
      throw new CommandException(
          file + " already exists; replacing it would lose the objects that it encrypts");
    }
    PrivateFiles.replaceFile(file, MasterKeys.generate().formatFile());
    getOutput()
        .printf("Created %s. Back it up, copy it to every gateway, and keep it secret.%n", file);
  }

  @Command(name = "add", description = "Append a new key to a master key file, for a rotation.")
  void addKey(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    MasterKey key = MasterKey.generate();
    PrivateFiles.replaceContent(file, MasterKeys.read(file).withKey(key).formatFile());
    getOutput()
        .printf(
            "Added key %s to %s. Back the file up, copy it to every gateway, and run 'tessera master-key rotate'.%n",
            MasterKey.formatId(key.getId()), file);
  }

  private PrintWriter getOutput() {
    return requireNonNull(spec).commandLine().getOut();
  }

  /** A command that compares the key file with a running cluster. */
  abstract static class ClusterKeyCommand extends AdminCommand {
    @Option(
        names = "--master-keys",
        paramLabel = "FILE",
        description = "The master key file. Default: that of the local cluster.")
    @Nullable Path keyFile;

    abstract void runWithKeys(MasterKeyRotation rotation, ClusterMap map)
        throws IOException, InterruptedException;

    @Override
    protected final void runCommand(ClusterOptions.Connection connection, PrintWriter output)
        throws IOException, InterruptedException {
      Path file = keyFile != null ? keyFile : cluster.getLocalMasterKeyFile();
      MasterKeyRotation rotation =
          new MasterKeyRotation(connection, file, MasterKeys.read(file), output);
      runWithKeys(rotation, rotation.fetchMap());
    }

    static MasterKey getActiveKey(MasterKeyRotation rotation, ClusterMap map) {
      MasterKey key = rotation.keys().findKey(map.masterKeyId());
      if (key == null) {
        throw new CommandException(
            map.masterKeyId() == 0
                ? "The cluster has no master key. Start the gateways with --master-keys."
                : "The cluster uses the master key %s, but %s has only %s."
                    .formatted(
                        MasterKey.formatId(map.masterKeyId()),
                        rotation.file(),
                        MasterKeys.formatIds(rotation.keys().listIds())));
      }
      return key;
    }
  }

  @Command(
      name = "rotate",
      description =
          "Wrap all data keys with the file's last key, once every gateway has loaded it. Continues an interrupted run.")
  static final class Rotate extends ClusterKeyCommand {
    @Option(
        names = "--force",
        description = "Also if the file lacks the active key, whose objects then stay unreadable.")
    boolean ignoresMissingKey;

    @Override
    void runWithKeys(MasterKeyRotation rotation, ClusterMap map)
        throws IOException, InterruptedException {
      if (!ignoresMissingKey && map.masterKeyId() != 0) {
        getActiveKey(rotation, map);
      }
      MasterKey newest = rotation.keys().keys().getLast();
      rotation.awaitGateways(map, List.of(newest.getId()));
      rotation.activateKey(newest, map.masterKeyId());
      rotation.rewrapAllKeys(newest, Path.of(rotation.file() + ".progress"));
      List<Integer> oldIds =
          rotation.keys().listIds().stream().filter(id -> id != newest.getId()).toList();
      rotation
          .output()
          .printf(
              "Every data key is wrapped by key %s. %s%n",
              MasterKey.formatId(newest.getId()),
              oldIds.isEmpty()
                  ? "The file has no older key."
                  : "The keys %s can be discarded: run 'tessera master-key prune'."
                      .formatted(MasterKeys.formatIds(oldIds)));
    }
  }

  @Command(
      name = "prune",
      description =
          "Check all objects again, and then remove the keys before the active one from the file.")
  static final class Prune extends ClusterKeyCommand {
    @Override
    void runWithKeys(MasterKeyRotation rotation, ClusterMap map)
        throws IOException, InterruptedException {
      MasterKey activeKey = getActiveKey(rotation, map);
      List<MasterKey> all = rotation.keys().keys();
      int activeIndex = all.indexOf(activeKey);
      if (activeIndex == 0) {
        rotation.output().println(rotation.file() + " has no key before the active one.");
        return;
      }
      rotation.rewrapAllKeys(activeKey, null);
      List<Integer> ids = rotation.keys().listIds();
      if (!MasterKeys.read(rotation.file()).listIds().equals(ids)) {
        throw new CommandException(rotation.file() + " has changed meanwhile. Repeat the command.");
      }
      PrivateFiles.replaceContent(
          rotation.file(), new MasterKeys(all.subList(activeIndex, all.size())).formatFile());
      rotation
          .output()
          .printf(
              "Removed the keys %s from %s. Copy it to every gateway.%n",
              MasterKeys.formatIds(ids.subList(0, activeIndex)), rotation.file());
    }
  }

  @Command(
      name = "status",
      description =
          "Check that the file has the active key, and every gateway all of the file's keys. Exits with 1 otherwise.")
  static final class Status extends ClusterKeyCommand {
    @Override
    void runWithKeys(MasterKeyRotation rotation, ClusterMap map) throws InterruptedException {
      MasterKey activeKey = getActiveKey(rotation, map);
      List<Integer> ids = rotation.keys().listIds();
      rotation.awaitGateways(map, ids);
      rotation
          .output()
          .printf(
              "Every gateway has the keys %s. Key %s wraps new data keys.%n",
              MasterKeys.formatIds(ids), MasterKey.formatId(activeKey.getId()));
    }
  }
}
