package dev.tessera.loadtest.bench;

import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.VersionRequests;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Carries the data sets, with every acknowledged and unresolved write, from one run to the next.
 */
final class StateFile {
  /** "TBENCH" and the format version. */
  private static final long MAGIC = 0x5442454E4348_0002L;

  private static final long MAGIC_WITHOUT_KEY_SHAPE = 0x5442454E4348_0001L;

  private StateFile() {}

  /**
   * Reads and deletes the file. If this run is killed, the next one must not check the store
   * against a state that lacks this run's writes.
   */
  static Map<String, DataSet> readAndDelete(Path file, Findings findings) throws IOException {
    Map<String, DataSet> dataSets = new LinkedHashMap<>();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      long magic = Files.size(file) < Long.BYTES ? 0 : input.readLong();
      if (magic != MAGIC && magic != MAGIC_WITHOUT_KEY_SHAPE) {
        throw new IOException(file + " is not a bench state file of this version");
      }
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        dataSets.put(input.readUTF(), DataSet.readFrom(input, magic == MAGIC, findings));
      }
      if (input.available() > 0) { // Only a versioned run appends this part.
        for (DataSet dataSet : dataSets.values()) {
          dataSet.enableVersions().getTable().readFrom(input);
        }
      }
    }
    Files.delete(file);
    return dataSets;
  }

  static void write(Path file, Map<String, DataSet> dataSets) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)))) {
      output.writeLong(MAGIC);
      output.writeInt(dataSets.size());
      for (var entry : dataSets.entrySet()) {
        output.writeUTF(entry.getKey());
        entry.getValue().writeTo(output);
      }
      for (DataSet dataSet : dataSets.values()) {
        VersionRequests versions = dataSet.getVersions();
        if (versions != null) {
          versions.getTable().writeTo(output);
        }
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
