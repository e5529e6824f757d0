package dev.tessera.metadata.state.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.CommonPrefixes;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.rpc.Codec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete listing of a prefix, in a form that is patched and returned without decoding its
 * entries. It depends on the record encoding of {@link ObjectPage} (docs/formats.md).
 *
 * @param entries the encodings of the {@link ObjectPage.Entry} records, in order
 * @param entryEnds the offset after each of them
 */
public record EncodedPage(String delimiter, int[] entryEnds, byte[] entries) {
  static final Codec<EncodedPage> CODEC = Codec.of(EncodedPage.class);

  /** Bounds the bytes that a write copies. Each length and count then has at most two bytes. */
  static final int MAX_ENTRIES_LENGTH = 32 << 10;

  /** Bounds the lookups for a write. */
  public static final int MAX_PREFIX_DEPTH = 16;

  private static final Codec<ObjectPage.Entry> ENTRY_CODEC = Codec.of(ObjectPage.Entry.class);

  /** The new object row of a key; null if it was deleted. */
  record Change(ObjectKey key, byte @Nullable [] row) {}

  /** Returns the cacheable prefixes of {@code key}: its bucket, and those that end in a slash. */
  static List<ObjectKey> listPrefixes(ObjectKey key) {
    byte[] bytes = key.bytes();
    List<ObjectKey> prefixes = new ArrayList<>();
    for (int length = ObjectKey.BUCKET_ID_LENGTH;
        length <= bytes.length && prefixes.size() < MAX_PREFIX_DEPTH;
        length++) {
      if (length == ObjectKey.BUCKET_ID_LENGTH || bytes[length - 1] == '/') {
        prefixes.add(new ObjectKey(Arrays.copyOf(bytes, length)));
      }
    }
    return prefixes;
  }

  static boolean isCacheable(Query.ListObjects query) {
    return query.range().equals(KeyRange.ofPrefix(query.prefix()))
        && listPrefixes(query.prefix()).contains(query.prefix());
  }

  /** Returns null if {@code page} is incomplete or too long. */
  static @Nullable EncodedPage encodeIfCacheable(String delimiter, ObjectPage page) {
    if (page.next() != null) {
      return null;
    }
    int[] entryEnds = new int[page.entries().size()];
    ByteArrayOutputStream entries = new ByteArrayOutputStream();
    for (int index = 0; index < entryEnds.length; index++) {
      entries.writeBytes(ENTRY_CODEC.encode(page.entries().get(index)));
      entryEnds[index] = entries.size();
      if (entries.size() > MAX_ENTRIES_LENGTH) {
        return null;
      }
    }
    return new EncodedPage(delimiter, entryEnds, entries.toByteArray());
  }

  /** Returns whether this is the result of {@code query}, a cacheable query of its prefix. */
  boolean coversQuery(Query.ListObjects query) {
    return delimiter.equals(query.delimiter()) && entryEnds.length <= query.maxEntries();
  }

  /** Returns what {@link ObjectPage#CODEC} writes: component count, entry count and entries. */
  byte[] encodeObjectPage() {
    int count = entryEnds.length;
    if (count == 0) {
      return new byte[] {0};
    }
    ByteBuffer page = ByteBuffer.allocate((count < 0x80 ? 2 : 3) + entries.length).put((byte) 1);
    if (count < 0x80) {
      page.put((byte) count);
    } else {
      page.put((byte) (count | 0x80)).put((byte) (count >> 7));
    }
    return page.put(entries).array();
  }

  /** Returns the page after {@code changes}, or null if it is too long or needs a scan. */
  @Nullable EncodedPage applyChanges(ObjectKey prefix, List<Change> changes) {
    byte[] delimiterBytes = delimiter.getBytes(UTF_8);
    EncodedPage page = this;
    for (Change change : changes) {
      ObjectKey commonPrefix =
          CommonPrefixes.findCommonPrefix(change.key(), prefix, delimiterBytes);
      // Only the store knows whether the common prefix has another key.
      if (commonPrefix != null && change.row() == null) {
        return null;
      }
      page =
          commonPrefix == null
              ? page.putObject(change.key().getName(), change.row())
              : page.addCommonPrefix(commonPrefix.getName());
      if (page.entries.length > MAX_ENTRIES_LENGTH) {
        return null;
      }
    }
    return page;
  }

  private EncodedPage putObject(byte[] name, byte @Nullable [] row) {
    int index = searchName(name);
    byte[] entry =
        row == null
            ? new byte[0]
            : ENTRY_CODEC.encode(
                new ObjectPage.Entry(name, Codec.readFirstComponent(RowCodecs.SUMMARY, row)));
    return index < 0
        ? replaceEntries(~index, ~index, entry)
        : replaceEntries(index, index + 1, entry);
  }

  private EncodedPage addCommonPrefix(byte[] name) {
    int index = searchName(name);
    return index < 0
        ? replaceEntries(~index, ~index, ENTRY_CODEC.encode(new ObjectPage.Entry(name, null)))
        : this;
  }

  /** Returns the index of {@code name}, or the complement of its insertion index. */
  private int searchName(byte[] name) {
    int low = 0;
    int high = entryEnds.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      // An entry starts with its component count and the length of its name.
      int start = getOffset(middle) + 1;
      int length = entries[start++];
      if (length < 0) {
        length = (length & 0x7f) | (entries[start++] << 7);
      }
      int order = Arrays.compareUnsigned(entries, start, start + length, name, 0, name.length);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Replaces the entries in [{@code fromIndex}, {@code toIndex}) with one, or none if empty. */
  private EncodedPage replaceEntries(int fromIndex, int toIndex, byte[] entry) {
    int start = getOffset(fromIndex);
    int end = getOffset(toIndex);
    int growth = entry.length - (end - start);
    int nextIndex = fromIndex + (entry.length == 0 ? 0 : 1);
    int[] newEnds = Arrays.copyOf(entryEnds, nextIndex + entryEnds.length - toIndex);
    Arrays.fill(newEnds, fromIndex, nextIndex, start + entry.length);
    for (int index = toIndex; index < entryEnds.length; index++) {
      newEnds[nextIndex++] = entryEnds[index] + growth;
    }
    return new EncodedPage(
        delimiter,
        newEnds,
        ByteBuffer.allocate(entries.length + growth)
            .put(entries, 0, start)
            .put(entry)
            .put(entries, end, entries.length - end)
            .array());
  }

  private int getOffset(int index) {
    return index == 0 ? 0 : entryEnds[index - 1];
  }
}
