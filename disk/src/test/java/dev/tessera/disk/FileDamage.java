package dev.tessera.disk;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Simulates media errors. */
public final class FileDamage {
  private FileDamage() {}

  public static void flipByte(Path file, long offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      int original = content.read();
      content.seek(offset);
      content.write(~original);
    }
  }

  /** Replaces {@code file} with a directory, which can be opened and then fails each read. */
  public static void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createDirectory(file);
  }

  /** Returns each length of a RocksDB {@code manifest} of one block that ends between records. */
  public static List<Integer> listRecordOffsets(Path manifest) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(LITTLE_ENDIAN);
    List<Integer> offsets = new ArrayList<>();
    // A header has a checksum of 4 bytes, a length of 2 and a type of 1.
    for (int offset = 0; offset < content.limit(); offset += 7 + content.getChar(offset + 4)) {
      offsets.add(offset);
    }
    return offsets;
  }

  /** Returns the files below {@code directory} whose names end with {@code suffix}, sorted. */
  public static List<Path> findFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
