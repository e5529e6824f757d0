package dev.tessera.metadata.state.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.FullDiskCallBudget;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a group's rows. The first byte of a row key names its table. Objects, versions,
 * uploads and parts are ordered by position, so that a key range is one row range in each of those
 * tables.
 */
@SuppressWarnings("MutablePublicArray") // The store takes keys as arrays, and never changes them.
public final class RowKeys {
  public static final byte[] STATE = {'S'};

  /** Its value is {@link GroupStateMachine#getOutvotedVersion}. */
  public static final byte[] OUTVOTED_VERSION = {'X'};

  /** The state of the {@link FullDiskCallBudget}. */
  public static final byte[] CALL_BUDGET = {'L'};

  public static final byte BUCKET_FENCES = 'B';
  public static final byte CHANGE_LOG = 'C';
  public static final byte LIFECYCLE_CURSORS = 'F';
  public static final byte GARBAGE = 'G';
  public static final byte EVENTS = 'J';
  public static final byte SEQUENCER_HISTORY = 'Q';
  public static final byte DELETION_BACKLOG = 'N';
  public static final byte BACK_REFERENCES = 'R';
  public static final byte REQUEST_HISTORY = 'H';
  public static final byte RETRY_HISTORY = 'I';

  /** Its value is the group's {@code CallPeriods}. */
  public static final byte[] CALL_PERIODS = {'D'};

  /** From wire version 4, the rows of {@link #CALLS} behind the number of their period. */
  public static final byte CALLS_BY_PERIOD = 'E';

  /** The {@code CallHistory}, whose row keys have the layout of {@link #VERSIONS}. */
  public static final byte CALLS = 'K';

  /** The buckets that an operator has split. */
  public static final byte KEPT_RANGES = 'M';

  /** Its only row is the {@code ErasureRow}. */
  public static final byte ERASURE = 'Y';

  /** Current objects. */
  private static final byte OBJECTS = 'O';

  private static final byte PARTS = 'P';
  private static final byte UPLOADS = 'U';

  /**
   * For each key: its latest version if that is a delete marker, its noncurrent versions from the
   * newest, and the sequence of its noncurrent null version.
   */
  private static final byte VERSIONS = 'V';

  // The lower-case letters are the tables of {@code TenantRows}.

  private static final long MARKER_SUFFIX = 0;
  private static final long NULL_VERSION_SUFFIX = -1;

  private RowKeys() {}

  /** The row keys from {@code start}, inclusive, to {@code end}, exclusive. */
  public record RowRange(byte[] start, byte[] end) {
    public KeyValueView.Cursor openCursor(KeyValueView view) {
      return view.openCursor(start, end);
    }

    /** Returns the part of this range after {@code row}, or all of it if that is null. */
    public RowRange startAfter(byte @Nullable [] row) {
      return row == null || Arrays.compareUnsigned(row, start) < 0
          ? this
          : new RowRange(Arrays.copyOf(row, row.length + 1), end);
    }

    public boolean contains(byte[] row) {
      return Arrays.compareUnsigned(start, row) <= 0 && Arrays.compareUnsigned(row, end) < 0;
    }

    public boolean isEmpty() {
      return Arrays.compareUnsigned(start, end) >= 0;
    }

    /** Returns the common part of both ranges, which may be empty. */
    public RowRange intersect(RowRange other) {
      return new RowRange(
          Arrays.compareUnsigned(start, other.start) < 0 ? other.start : start,
          Arrays.compareUnsigned(end, other.end) < 0 ? end : other.end);
    }

    public void forEachRow(KeyValueView view, BiConsumer<byte[], byte[]> action) {
      try (KeyValueView.Cursor cursor = openCursor(view)) {
        for (; cursor.isValid(); cursor.next()) {
          action.accept(cursor.getKey(), cursor.getValue());
        }
      }
    }

    public boolean hasRows(KeyValueView view) {
      try (KeyValueView.Cursor cursor = openCursor(view)) {
        return cursor.isValid();
      }
    }
  }

  public static byte[] getNumberedRow(byte table, long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(table).putLong(number).array();
  }

  public static RowRange getNumberedRows(byte table, long start, long end) {
    return new RowRange(getNumberedRow(table, start), getNumberedRow(table, end));
  }

  public static byte[] getObjectRow(ObjectKey key) {
    byte[] row = new byte[1 + key.bytes().length];
    row[0] = OBJECTS;
    System.arraycopy(key.bytes(), 0, row, 1, key.bytes().length);
    return row;
  }

  public static boolean isObjectRow(byte[] row) {
    return row[0] == OBJECTS;
  }

  public static boolean isVersionRow(byte[] row) {
    return row[0] == VERSIONS;
  }

  public static boolean isPartRow(byte[] row) {
    return row[0] == PARTS;
  }

  public static ObjectKey getObjectKey(byte[] objectRow) {
    return new ObjectKey(Arrays.copyOfRange(objectRow, 1, objectRow.length));
  }

  public static RowRange getObjectRows(KeyRange range) {
    return new RowRange(getObjectRow(range.start()), getObjectRow(range.end()));
  }

  public static RowRange getVersionRows(KeyRange range) {
    return getEscapedRows(VERSIONS, range);
  }

  public static RowRange getCallRows(KeyRange range) {
    return getEscapedRows(CALLS, range);
  }

  public static byte[] getCallRow(ObjectKey key, long callHash) {
    return encodeSuffixed(CALLS, key, callHash);
  }

  public static byte[] getMarkerRow(ObjectKey key) {
    return encodeVersion(key, MARKER_SUFFIX);
  }

  public static byte[] getNoncurrentRow(ObjectKey key, long sequence) {
    return encodeVersion(key, Long.MAX_VALUE - sequence);
  }

  static byte[] getNullVersionRow(ObjectKey key) {
    return encodeVersion(key, NULL_VERSION_SUFFIX);
  }

  public static boolean isNullVersionRow(byte[] versionRow) {
    return ByteBuffer.wrap(versionRow).getLong(versionRow.length - Long.BYTES)
        == NULL_VERSION_SUFFIX;
  }

  public static ObjectKey getVersionKey(byte[] versionRow) {
    int end = versionRow.length - Long.BYTES - 2;
    ByteBuffer key = ByteBuffer.allocate(end);
    for (int index = 1; index < end; index += versionRow[index] == 0 ? 2 : 1) {
      key.put(versionRow[index]);
    }
    return new ObjectKey(Arrays.copyOf(key.array(), key.position()));
  }

  public static RowRange getUploadRows(KeyRange range) {
    return getEscapedRows(UPLOADS, range);
  }

  public static RowRange getPartRows(KeyRange range) {
    return getEscapedRows(PARTS, range);
  }

  public static RowRange getPartRows(ObjectKey key, String uploadId) {
    return new RowRange(getPartRow(key, uploadId, 0), getPartRow(key, uploadId, Integer.MAX_VALUE));
  }

  /** Returns the fence rows of every bucket that has a position in {@code range}. */
  public static RowRange getBucketFenceRows(KeyRange range) {
    return getBucketRows(BUCKET_FENCES, range);
  }

  /** Like {@link #getBucketFenceRows}, for any table whose rows are numbered by bucket ID. */
  public static RowRange getBucketRows(byte table, KeyRange range) {
    byte[] last = getBucketBound(table, range.end());
    return new RowRange(getBucketBound(table, range.start()), Arrays.copyOf(last, last.length + 1));
  }

  public static byte[] getUploadRow(ObjectKey key, String uploadId) {
    return encodeUpload(UPLOADS, key, uploadId, 0).array();
  }

  public static byte[] getPartRow(ObjectKey key, String uploadId, int partNumber) {
    return encodeUpload(PARTS, key, uploadId, Integer.BYTES).putInt(partNumber).array();
  }

  public static ObjectKey getPartKey(byte[] partRow) {
    ByteArrayOutputStream key = new ByteArrayOutputStream(partRow.length);
    for (int index = 1;
        partRow[index] != 0 || partRow[index + 1] != 0;
        index += partRow[index] == 0 ? 2 : 1) {
      key.write(partRow[index]);
    }
    return new ObjectKey(key.toByteArray());
  }

  private static byte[] getBucketBound(byte table, ObjectKey position) {
    byte[] bucketId = Arrays.copyOf(position.bytes(), ObjectKey.BUCKET_ID_LENGTH);
    return getNumberedRow(table, ByteBuffer.wrap(bucketId).getLong());
  }

  /** Returns the rows of the positions in {@code range}, in a table of {@link #encodeSuffixed}. */
  public static RowRange getEscapedRows(byte table, KeyRange range) {
    return new RowRange(
        allocateRow(table, range.start().bytes(), 0).array(),
        allocateRow(table, range.end().bytes(), 0).array());
  }

  private static byte[] encodeVersion(ObjectKey key, long suffix) {
    return encodeSuffixed(VERSIONS, key, suffix);
  }

  /** Returns a row key that is ordered by {@code key}, and then by {@code suffix}. */
  public static byte[] encodeSuffixed(byte table, ObjectKey key, long suffix) {
    return allocateRow(table, key.bytes(), Long.BYTES).putLong(suffix).array();
  }

  private static ByteBuffer encodeUpload(
      byte table, ObjectKey key, String uploadId, int suffixLength) {
    byte[] id = uploadId.getBytes(UTF_8);
    return writeTerminated(
        id, allocateRow(table, key.bytes(), measureTerminated(id) + suffixLength));
  }

  /** Returns a row key that lacks only its last {@code suffixLength} bytes. */
  private static ByteBuffer allocateRow(byte table, byte[] key, int suffixLength) {
    return writeTerminated(
        key, ByteBuffer.allocate(1 + measureTerminated(key) + suffixLength).put(table));
  }

  private static int measureTerminated(byte[] bytes) {
    int length = bytes.length + 2;
    for (byte value : bytes) {
      length += value == 0 ? 1 : 0;
    }
    return length;
  }

  /** Writes zero as (0, 255) and ends with (0, 0), which keeps the order whatever follows. */
  private static ByteBuffer writeTerminated(byte[] bytes, ByteBuffer output) {
    int start = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == 0) {
        output.put(bytes, start, index + 1 - start).put((byte) 0xff);
        start = index + 1;
      }
    }
    return output.put(bytes, start, bytes.length - start).putShort((short) 0);
  }
}
