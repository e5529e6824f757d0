package dev.tessera.disk.store;

import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** The values of one pending write that are not in memory. Used by one thread. */
final class SpillFile {
  private final Path file;
  private final Consumer<IOException> onFailure;
  private long length;

  /** Deletes what an earlier process has left in {@code file}. */
  SpillFile(Path file, Consumer<IOException> onFailure) throws IOException {
    this.file = file;
    this.onFailure = onFailure;
    Files.deleteIfExists(file);
  }

  Supplier<byte[]> appendValue(byte[] value) {
    long offset = length;
    int valueLength = value.length;
    long checksum = computeChecksum(value);
    length += valueLength;
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(offset);
      output.write(value);
    } catch (IOException failure) {
      throw reportFailure(failure);
    }
    return () -> readValue(offset, valueLength, checksum);
  }

  void deleteValues() {
    if (length > 0) {
      length = 0;
      try {
        Files.deleteIfExists(file);
      } catch (IOException failure) {
        throw reportFailure(failure);
      }
    }
  }

  private byte[] readValue(long offset, int valueLength, long checksum) {
    byte[] value = new byte[valueLength];
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(offset);
      input.readFully(value);
      if (computeChecksum(value) != checksum) {
        throw new IOException("The value at offset=" + offset + " has a wrong checksum");
      }
    } catch (IOException failure) {
      throw reportFailure(failure);
    }
    return value;
  }

  /** Deletes the file too, because it may be what has filled the disk. */
  private RpcException reportFailure(IOException failure) {
    onFailure.accept(failure);
    deleteValues();
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The spill file=" + file + " failed: " + failure.getMessage());
  }

  private static long computeChecksum(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return checksum.getValue();
  }
}
