package dev.tessera.raft.identity;

import dev.tessera.disk.RecordFormat;
import dev.tessera.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the identity file of a running node. */
public final class StoredIdentities {
  private StoredIdentities() {}

  /** Returns whether {@code nodeId} had responded in the period before the stored generation. */
  public static boolean hasLastContact(Path directory, int nodeId) throws IOException {
    NodeIdentity.Stored stored = readIdentity(directory);
    return new PeerLedger(stored.peers(), () -> 0)
        .findLastContactIds(
            stored.nodeId(), new Position(stored.generation(), stored.minorGeneration()))
        .contains(nodeId);
  }

  /** Returns whether {@code nodeId} had accepted the stored minor generation or the one before. */
  public static boolean hasPartialRunContact(Path directory, int nodeId) throws IOException {
    NodeIdentity.Stored stored = readIdentity(directory);
    return new PeerLedger(stored.peers(), () -> 0)
        .findPartialRun(
            stored.nodeId(), new Position(stored.generation(), stored.minorGeneration()))
        .contactIds()
        .contains(nodeId);
  }

  private static NodeIdentity.Stored readIdentity(Path directory) throws IOException {
    Path file = directory.resolve("identity");
    return new RecordFormat<>(1, Codec.of(NodeIdentity.Stored.class))
        .decode(Files.readAllBytes(file), file);
  }
}
