package dev.tessera.node;

import dev.tessera.command.CommandException;
import dev.tessera.command.PrivateFiles;
import dev.tessera.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/**
 * Binds a data directory to the role and the address that first used it. Raft groups and volumes
 * name a member by ID and address, so under another address a node would take itself for removed.
 */
final class DirectoryBinding {
  private DirectoryBinding() {}

  /**
   * Records the binding of a new directory, or throws if it differs. Needs the directory's lock.
   */
  static void checkOrCreate(Path directory, NodeInfo.Role role, String advertisedAddress)
      throws IOException {
    Path file = directory.resolve("binding");
    String requested = role.name().toLowerCase(Locale.ROOT) + " node at " + advertisedAddress;
    if (Files.notExists(file)) {
      PrivateFiles.replaceFile(file, requested + "\n");
    }
    String recorded = Files.readString(file).strip();
    if (!recorded.equals(requested)) {
      throw new CommandException(
          "%s belongs to the %s, not to a %s. Restore that setting, or start a new node with an empty data directory."
              .formatted(directory, recorded, requested));
    }
  }
}
