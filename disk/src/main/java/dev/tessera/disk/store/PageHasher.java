package dev.tessera.disk.store;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.Predicate;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Hashes rows as they were when it was opened. Its reads bypass the block cache. It may be passed
 * to another thread, and must be closed promptly, because the store cannot close before.
 */
public final class PageHasher implements AutoCloseable {
  /** The first byte of the lowest key that is not reserved for the store. */
  private static final byte FIRST_TABLE = 1;

  /**
   * The SHA-256 of the rows from a start key to before {@code endKey}.
   *
   * @param endKey the key of the next row, or empty if there is none
   */
  public record PageDigest(byte[] hash, byte[] endKey) {}

  private final Database database;
  private final Database.SharedSnapshot shared;

  PageHasher(Database database) {
    this.database = database;
    shared = database.retainSnapshot();
  }

  /**
   * Hashes the rows from {@code startKey}, up to the one that reaches {@code maxBytes}. Blocks.
   *
   * @param startKey empty for the first page
   * @param includesTable selects rows by the first byte of their key; the others are not read
   */
  public PageDigest hashPage(byte[] startKey, int maxBytes, Predicate<Byte> includesTable) {
    MessageDigest digest = createDigest();
    try (ReadOptions options = new ReadOptions();
        RocksIterator rows =
            database.rocks.newIterator(options.setSnapshot(shared.snapshot).setFillCache(false))) {
      rows.seek(startKey.length == 0 ? new byte[] {FIRST_TABLE} : startKey);
      long byteCount = 0;
      while (rows.isValid()) {
        byte[] key = rows.key();
        if (!includesTable.test(key[0])) {
          if (key[0] == (byte) 0xff) {
            break;
          }
          rows.seek(new byte[] {(byte) (key[0] + 1)});
        } else if (byteCount >= maxBytes) {
          return new PageDigest(digest.digest(), key);
        } else {
          byteCount += addField(key, digest) + addField(rows.value(), digest);
          rows.next();
        }
      }
      rows.status();
      return new PageDigest(digest.digest(), new byte[0]);
    } catch (RocksDBException failure) {
      throw database.reportFailure(failure);
    }
  }

  /** Returns the number of hashed bytes. */
  private static int addField(byte[] field, MessageDigest digest) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(field.length).array());
    digest.update(field);
    return Integer.BYTES + field.length;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException(missing);
    }
  }

  /** Call it once. */
  @Override
  public void close() {
    shared.references.release();
  }
}
