package dev.tessera.disk.store;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Applies changes atomically as one table file, with one value in memory at a time. A write batch
 * and then a memtable would each hold all of them.
 */
final class TableIngestion {
  /** The rows that are not written yet. An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<Supplier<byte[]>>> rows =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Sorted by start. {@link #rows} take precedence. */
  private final List<WriteSet.DeleteRange> deletedRanges = new ArrayList<>();

  TableIngestion(List<WriteSet.Change> changes) {
    for (WriteSet.Change change : changes) {
      switch (change) {
        case WriteSet.Put put -> rows.put(put.key(), Optional.of(put::value));
        case WriteSet.SpilledPut put -> rows.put(put.key(), Optional.of(put.value()));
        case WriteSet.Delete delete -> rows.put(delete.key(), Optional.empty());
        case WriteSet.DeleteRange range -> {
          if (Arrays.compareUnsigned(range.start(), range.end()) < 0) {
            rows.subMap(range.start(), range.end()).clear();
            deletedRanges.add(range);
          }
        }
      }
    }
    deletedRanges.sort(Comparator.comparing(WriteSet.DeleteRange::start, Arrays::compareUnsigned));
  }

  /** Writes {@code file}, and moves it into {@code rocks}, whose rows are those of {@code view}. */
  void ingestTable(RocksDB rocks, KeyValueView view, Options options, Path file)
      throws RocksDBException {
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options);
        IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
      writer.open(file.toString());
      writeRangeDeletions(view, writer);
      writeRows(rows, writer);
      writer.finish();
      rocks.ingestExternalFile(List.of(file.toString()), ingestion.setMoveFiles(true));
    }
  }

  /** RocksJava's writer has no range deletion, so each stored row gets its own, in key order. */
  private void writeRangeDeletions(KeyValueView view, SstFileWriter writer)
      throws RocksDBException {
    byte[] lastKey = {};
    for (WriteSet.DeleteRange range : deletedRanges) {
      try (KeyValueView.Cursor cursor = view.openCursor(range.start(), range.end())) {
        for (; cursor.isValid(); cursor.next()) {
          byte[] key = cursor.getKey();
          if (Arrays.compareUnsigned(key, lastKey) > 0) {
            lastKey = key;
            rows.putIfAbsent(key, Optional.empty());
            writeRows(rows.headMap(key, true), writer);
          }
        }
      }
    }
  }

  /** Writes {@code nextRows}, and removes them. */
  private static void writeRows(
      Map<byte[], Optional<Supplier<byte[]>>> nextRows, SstFileWriter writer)
      throws RocksDBException {
    for (Map.Entry<byte[], Optional<Supplier<byte[]>>> row : nextRows.entrySet()) {
      if (row.getValue().isPresent()) {
        writer.put(row.getKey(), row.getValue().get().get());
      } else {
        writer.delete(row.getKey());
      }
    }
    nextRows.clear();
  }
}
