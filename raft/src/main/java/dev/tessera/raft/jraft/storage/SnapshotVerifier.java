package dev.tessera.raft.jraft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tessera.disk.CheckedReads;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.store.RocksDbStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks that a snapshot's files can replace a store. */
public final class SnapshotVerifier {
  /** JRaft stores a snapshot's log ID and configuration without a checksum; a copy checks them. */
  public static final String META_COPY_FILE = "meta-copy";

  private static final Pattern DIRECTORY_NAME =
      Pattern.compile(Snapshot.JRAFT_SNAPSHOT_PREFIX + "(\\d{1,18})");

  private SnapshotVerifier() {}

  /**
   * Reads all files of {@code snapshot}, unless {@code isCanceled} becomes true before.
   *
   * @throws CorruptDataException if one is missing or damaged
   */
  static void verifySnapshot(
      Snapshot snapshot, SnapshotMeta meta, RocksDbStore store, BooleanSupplier isCanceled)
      throws IOException {
    for (String name : snapshot.listFiles()) {
      Path file = Path.of(snapshot.getPath(), name);
      if (isCanceled.getAsBoolean()) {
        throw new InterruptedIOException("Verification canceled before file=" + file);
      } else if (RocksDbStore.isTableFile(file) && Files.exists(file)) {
        store.verifyTableFile(file);
      }
    }
    verifyMetadataFiles(snapshot, meta, store);
  }

  /** Verifies everything but the data blocks of the tables. */
  static void verifyMetadataFiles(Snapshot snapshot, SnapshotMeta meta, RocksDbStore store)
      throws IOException {
    for (String name : snapshot.listFiles()) {
      Path file = Path.of(snapshot.getPath(), name);
      if (Files.notExists(file)) {
        throw new CorruptDataException("The snapshot lacks file=" + file);
      } else if (!RocksDbStore.isTableFile(file)) {
        CheckedReads.readFile(file);
      }
    }
    verifyMeta(Path.of(snapshot.getPath()), meta);
    verifyAppliedIndex(meta, store.readCheckpointIndex(Path.of(snapshot.getPath())));
  }

  /**
   * Checks that the newest snapshot in {@code directory} adjoins the log. JRaft checks that too,
   * but fails in the same way if it only lacks a file descriptor.
   */
  public static void verifyStartSnapshot(Path directory, long firstLogIndex) throws IOException {
    DurableFiles.createDirectories(directory);
    long index = 0;
    for (Path entry : DurableFiles.listDirectory(directory)) {
      Matcher name = DIRECTORY_NAME.matcher(String.valueOf(entry.getFileName()));
      if (name.matches()) {
        index = Math.max(index, Long.parseLong(name.group(1)));
      }
    }
    if (index < firstLogIndex - 1) {
      throw new CorruptDataException(
          "The snapshot of index=%d does not adjoin firstLogIndex=%d in directory=%s"
              .formatted(index, firstLogIndex, directory));
    }
    if (index > 0) {
      Path snapshot = directory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
      verifyMeta(snapshot, readMeta(snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE)));
    }
  }

  /** The file has a type name and a message, each after a length that JRaft allocates unchecked. */
  private static SnapshotMeta readMeta(Path file) throws IOException {
    if (Files.notExists(file)) {
      throw new CorruptDataException("The snapshot lacks file=" + file);
    }
    ByteBuffer content = ByteBuffer.wrap(CheckedReads.readFile(file));
    byte[] typeName = LocalSnapshotPbMeta.getDescriptor().getFullName().getBytes(UTF_8);
    ByteBuffer header = ByteBuffer.allocate(typeName.length + 2 * Integer.BYTES);
    header.putInt(typeName.length).put(typeName).putInt(content.limit() - header.limit()).flip();
    if (content.mismatch(header) != header.limit()) {
      throw new CorruptDataException("Damaged header in file=" + file);
    }
    try {
      return LocalSnapshotPbMeta.parseFrom(content.position(header.limit())).getMeta();
    } catch (InvalidProtocolBufferException failure) {
      throw new CorruptDataException("Damaged message in file=" + file, failure);
    }
  }

  public static void verifyMeta(Path snapshot, SnapshotMeta meta) throws IOException {
    Path metaCopy = snapshot.resolve(META_COPY_FILE);
    if (Files.notExists(metaCopy)
        || !Arrays.equals(CheckedReads.readFile(metaCopy), meta.toByteArray())) {
      throw new CorruptDataException("The snapshot's metadata differs from file=" + metaCopy);
    }
  }

  public static void verifyAppliedIndex(SnapshotMeta meta, long appliedIndex)
      throws CorruptDataException {
    if (appliedIndex < meta.getLastIncludedIndex()) {
      throw new CorruptDataException(
          "The snapshot of index=%d holds only appliedIndex=%d"
              .formatted(meta.getLastIncludedIndex(), appliedIndex));
    }
  }
}
