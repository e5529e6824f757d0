package dev.tessera.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.AuditRecord;
import dev.tessera.protocol.cluster.CoordinatorRpc.AuditPage;
import dev.tessera.rpc.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The newest audit records of each category. They are rows of the coordinators' state machine, but
 * no part of the cluster state, which every node holds. Thread-safe.
 */
final class AuditLog {
  /** Bounds the encoded records, which are also on the heap. A usual record has about 150 bytes. */
  static final int MAX_CATEGORY_BYTES = 2 << 20;

  static final String ROW_PREFIX = "a";
  static final Codec<AuditRecord> CODEC = Codec.of(AuditRecord.class);
  private static final int MAX_PAGE_RECORDS = 500;

  /**
   * The events of one log entry.
   *
   * @param evictsByActor whether a full category loses the oldest record of the access key or the
   *     operator with the most bytes in it, instead of its oldest record. Wire format version 3.
   */
  record Batch(long timeMillis, List<AuditEvent> events, boolean evictsByActor) {}

  private static final class ActorIndex {
    final Deque<Long> sequences = new ArrayDeque<>();
    int encodedBytes;
  }

  private static final class CategoryIndex {
    final Map<String, ActorIndex> actors = new HashMap<>();
    int encodedBytes;
  }

  private static final Comparator<ActorIndex> OLDEST_FIRST =
      Comparator.comparingLong(actor -> actor.sequences.getFirst());
  private static final Comparator<ActorIndex> LARGEST_FIRST =
      Comparator.<ActorIndex>comparingInt(actor -> -actor.encodedBytes).thenComparing(OLDEST_FIRST);

  private final NavigableMap<Long, byte[]> encodedRecords = new TreeMap<>();
  private final Map<AuditEvent.Category, CategoryIndex> indexes =
      new EnumMap<>(AuditEvent.Category.class);

  /** Replaces the content with {@code storedRecords}, which are in sequence order. */
  synchronized void restoreRecords(List<AuditRecord> storedRecords) {
    encodedRecords.clear();
    indexes.clear();
    storedRecords.forEach(record -> addRecord(record, CODEC.encode(record)));
  }

  /** Appends {@code batch}, and adds the resulting changes of the store to {@code rows}. */
  synchronized void appendBatch(Batch batch, WriteSet rows) {
    for (AuditEvent event : batch.events) {
      AuditRecord record = new AuditRecord(getLastSequence() + 1, batch.timeMillis, event);
      byte[] encoded = CODEC.encode(record);
      rows.put(createRowKey(record.sequence()), encoded);
      CategoryIndex index = addRecord(record, encoded);
      while (index.encodedBytes > MAX_CATEGORY_BYTES) {
        // The newest record stays, because the next sequence number follows from it.
        Map.Entry<String, ActorIndex> evicted =
            index.actors.entrySet().stream()
                .filter(entry -> entry.getValue().sequences.getFirst() < record.sequence())
                .min(Map.Entry.comparingByValue(batch.evictsByActor ? LARGEST_FIRST : OLDEST_FIRST))
                .orElseThrow();
        ActorIndex actor = evicted.getValue();
        long oldest = actor.sequences.removeFirst();
        int byteCount = requireNonNull(encodedRecords.remove(oldest)).length;
        index.encodedBytes -= byteCount;
        actor.encodedBytes -= byteCount;
        if (actor.sequences.isEmpty()) {
          index.actors.remove(evicted.getKey());
        }
        rows.delete(createRowKey(oldest));
      }
    }
  }

  /** Replaces the events from before {@code beforeMillis}, and adds the changes to {@code rows}. */
  synchronized void replaceEvents(
      long beforeMillis, UnaryOperator<AuditEvent> replacer, WriteSet rows) {
    List<AuditRecord> records = new ArrayList<>();
    for (byte[] encoded : encodedRecords.values()) {
      AuditRecord stored = CODEC.decode(encoded);
      AuditRecord replaced =
          stored.timeMillis() < beforeMillis
              ? new AuditRecord(
                  stored.sequence(), stored.timeMillis(), replacer.apply(stored.event()))
              : stored;
      if (!replaced.equals(stored)) {
        rows.put(createRowKey(stored.sequence()), CODEC.encode(replaced));
      }
      records.add(replaced);
    }
    restoreRecords(records);
  }

  synchronized AuditPage readPage(long afterSequence) {
    List<AuditRecord> records =
        encodedRecords.tailMap(afterSequence, false).values().stream()
            .limit(MAX_PAGE_RECORDS)
            .map(CODEC::decode)
            .toList();
    return new AuditPage(records, getLastSequence());
  }

  synchronized long getLastSequence() {
    return encodedRecords.isEmpty() ? 0 : encodedRecords.lastKey();
  }

  private CategoryIndex addRecord(AuditRecord record, byte[] encoded) {
    encodedRecords.put(record.sequence(), encoded);
    CategoryIndex index =
        indexes.computeIfAbsent(record.event().category(), _ -> new CategoryIndex());
    // The rest of an actor is a session and an address, of which one key has any number.
    String principal = record.event().actor().split(" ", 2)[0];
    ActorIndex actor = index.actors.computeIfAbsent(principal, _ -> new ActorIndex());
    actor.sequences.add(record.sequence());
    actor.encodedBytes += encoded.length;
    index.encodedBytes += encoded.length;
    return index;
  }

  private static byte[] createRowKey(long sequence) {
    return (ROW_PREFIX + "%016x".formatted(sequence)).getBytes(UTF_8);
  }
}
