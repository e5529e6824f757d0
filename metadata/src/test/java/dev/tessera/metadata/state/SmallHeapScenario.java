package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.disk.store.StoreOptions;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Work on rows that exceed the heap of {@link SmallHeapTest}. A scenario fails by throwing. */
enum SmallHeapScenario {
  /** An entry without a read limit, as earlier releases have logged it. */
  ABORT_OF_MANY_PARTS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      storeUploads(group, LONG_NAME, 6, 1);
      assertThat(write(group, 5, index -> new Mutation.AbortUpload(LONG_KEY, "u" + index)))
          .containsOnly(MutationStatus.OK);
      assertThat(countRows(store, 'P')).isEqualTo(PART_COUNT);
      assertThat(group.getState().garbage().readPage(store, Long.MAX_VALUE).blobs())
          .hasSize(5 * PART_COUNT);
    }
  },
  ABORT_OF_MANY_BLOBS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      storeUploads(group, "key", 1, 400);
      group.write(new Mutation.AbortUpload(createKey("key"), "u0"));
      assertThat(countRows(store, 'P')).isZero();
      assertThat(group.getState().garbage().readPage(store, Long.MAX_VALUE).blobs())
          .hasSize(BlobChanges.MAX_UNINDEXED_BLOB_COUNT);
    }
  },
  ABORT_OF_MANY_BLOBS_WITH_BACK_REFERENCES {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      storeUploads(group, "key", 1, 400);
      group.apply(new GroupCommand.BuildReferences());
      group.write(new Mutation.AbortUpload(createKey("key"), "u0"));
      long blobCount = 0;
      while (!group.getState().garbage().isEmpty()) {
        GarbageQueue.Page page = group.getState().garbage().readPage(store, Long.MAX_VALUE);
        blobCount += page.blobs().size();
        group.apply(new GroupCommand.TrimGarbage(page.endIndex()));
      }
      assertThat(blobCount).isEqualTo(400L * PART_COUNT);
    }
  },

  BACK_REFERENCES_OF_THE_LARGEST_OBJECT {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      long[] blobIds = LongStream.range(0, 1 << 18).toArray();
      group.write(createPut(LONG_NAME, "etag", blobIds));
      group.apply(new GroupCommand.BuildReferences());
      assertThat(countRows(store, 'R')).isEqualTo(blobIds.length);
    }
  },
  /** A gateway with little free memory stores each part in up to 16 blobs of unequal lengths. */
  BACK_REFERENCES_OF_SHORT_BLOBS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      List<BlobRef> blobs =
          IntStream.range(0, 16 * PART_COUNT)
              .mapToObj(id -> new BlobRef(1, 0, id, (320 << 10) + id % 16))
              .toList();
      ObjectRecord object =
          new ObjectRecord(
              new ObjectSummary(1, 0, "etag"),
              new Content(new byte[0], blobs),
              List.of(),
              List.of(),
              null,
              null);
      group.apply(new GroupCommand.BuildReferences());
      group.write(new Mutation.PutObject(LONG_KEY, object, Condition.NONE));
      assertThat(countRows(store, 'R')).isEqualTo(blobs.size());
    }
  },

  DELETION_OF_LARGE_OBJECTS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      storeLargeObjects(group);
      for (Condition condition : List.of(new Condition("other", false), Condition.NONE)) {
        write(
            group,
            OBJECT_COUNT,
            index -> new Mutation.DeleteObject(createKey("key" + index), condition));
      }
      assertThat(countRows(store, 'O')).isZero();
    }
  },
  REWRITE_OF_LARGE_OBJECTS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      rewriteLargeObjects(group, store, ReadLimits.DEFAULT);
    }
  },
  REWRITE_BEFORE_WIRE_VERSION_3 {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      rewriteLargeObjects(group, store, new ReadLimits(0, 0, 0));
    }
  },
  /** Each row moves to the table of versions in an entry without a read limit. */
  VERSIONED_DELETION_BEFORE_WIRE_VERSION_3 {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      // Even encoded, these rows exceed the heap.
      long[] blobIds = LongStream.range(Long.MAX_VALUE - 100_000, Long.MAX_VALUE).toArray();
      for (int index = 0; index < OBJECT_COUNT; index++) {
        group.write(createPut("key" + index, "etag", blobIds));
      }
      group.changeSettings(settings -> settings.withVersioning(BucketSettings.Versioning.ENABLED));
      List<Attribute> tags = List.of(new Attribute("name", "value"));
      // The second half reads the rows that the first half has changed.
      List<MutationStatus> statuses =
          write(
              group,
              2 * OBJECT_COUNT,
              index -> {
                ObjectKey key = createKey("key" + index % OBJECT_COUNT);
                return index < OBJECT_COUNT
                    ? new Mutation.SetTags(key, tags)
                    : new Mutation.DeleteObject(key, Condition.NONE, 1);
              });

      assertThat(statuses).containsOnly(MutationStatus.OK);
      assertThat(countRows(store, 'O')).isZero();
      assertThat(group.getGarbageIds()).isEmpty();
      for (int index = 0; index < OBJECT_COUNT; index++) {
        assertThat(group.findEtag("key" + index)).isEmpty();
        byte[] row = store.get(RowKeys.getNoncurrentRow(createKey("key" + index), 0));
        ObjectRecord version = ObjectRecord.CODEC.decode(row);
        assertThat(version.tags()).isEqualTo(tags);
        assertThat(version.content().blobs()).hasSize(blobIds.length);
      }
    }
  },
  SCAN_OF_ONE_KEY {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      storeUploads(group, "key", 2, 200);
      long blobCount = 0;
      for (var request = new MetadataRpc.ScanRequest(1, KeyRange.ALL, true, 0);
          !request.range().isEmpty(); ) {
        MetadataRpc.ScanPage page = RangeRows.scanPage(store, request, 0);
        blobCount += page.blobs().size();
        request =
            new MetadataRpc.ScanRequest(
                1,
                new KeyRange(page.end(), ObjectKey.MAX),
                true,
                page.sequenceLimit(),
                page.lastPartRow());
      }
      assertThat(blobCount).isEqualTo(2 * PART_COUNT * 200);
    }
  },
  COPY_OF_ONE_KEY {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      storeUploads(group, LONG_NAME, 6, 1);
      int[] rowCount = {0};
      ExportedRange export = new ExportedRange(group, KeyRange.ALL);
      while (!export.isScanFinished()) {
        export.endSegment(2 << 20).forEach(chunk -> rowCount[0] += chunk.chunk().rows().size());
      }
      assertThat(rowCount[0]).isEqualTo(6 * (1 + PART_COUNT));
    }
  },
  LISTINGS_OF_UPLOADS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      List<Attribute> headers = Collections.nCopies(200, new Attribute("x-amz-meta-a", "value"));
      write(
          group,
          256,
          index ->
              new Mutation.CreateUpload(
                  createKey("key"),
                  new UploadRecord("u" + index, 0, headers, List.of(), null, null)));
      Query query =
          new Query.ListUploads(createKey(""), KeyRange.ofBucket(TestGroup.BUCKET_ID), "", 256);
      List<QueryResult> results =
          new QueryEvaluator(store, group.getState().record())
              .evaluateQueries(
                  Collections.nCopies(32, query), new ReadLimits(0, Integer.MAX_VALUE, 0));
      assertThat(results).hasSize(32);
      assertThat(((QueryResult.UploadSegment) results.getLast()).uploads()).hasSize(256);
    }
  },
  RULES_OF_MANY_BUCKETS {
    @Override
    void run(TestGroup group, KeyValueStore store) {
      BucketSettings settings =
          new BucketSettings(
              1, BucketSettings.Versioning.NEVER_ENABLED, false, null, new byte[128 << 10]);
      for (int bucketId = 1; bucketId <= 1_000; bucketId++) {
        group.write(new Mutation.ChangeSettings(ObjectKey.of(bucketId, ""), settings));
      }
      assertThat(BucketFence.readRuleRevisions(store)).hasSize(1_000);
      ExportedRange export = new ExportedRange(group, KeyRange.ALL);
      while (!export.isScanFinished()) {
        export.endSegment(2 << 20);
      }
      assertThat(export.sealGroup()).isEmpty();
    }
  };

  private static final int PART_COUNT = 10_000;
  private static final int OBJECT_COUNT = 100;

  /** A row key has two bytes for each NUL. */
  private static final String LONG_NAME = "\0".repeat(1_024);

  private static final ObjectKey LONG_KEY = createKey(LONG_NAME);

  abstract void run(TestGroup group, KeyValueStore store);

  /** Runs the scenario {@code arguments[0]} on a store in the directory {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    try (StoreOptions options = new StoreOptions(64 << 20);
        RocksDbStore store =
            new RocksDbStore(
                Path.of(arguments[1]),
                options,
                failure -> {
                  throw new UncheckedIOException(failure);
                })) {
      valueOf(arguments[0]).run(new TestGroup(store), store);
    }
  }

  private static void storeUploads(TestGroup group, String name, int count, int blobsPerPart) {
    PartRecord template =
        new PartRecord(
            0,
            new ObjectSummary(1, 0, "part"),
            TestGroup.createBlobs(LongStream.range(0, blobsPerPart).toArray()),
            null);
    for (int upload = 0; upload < count; upload++) {
      String uploadId = "u" + upload;
      group.write(createUpload(name, uploadId));
      for (int start = 1; start <= PART_COUNT; start += 100) {
        int firstNumber = start;
        write(
            group,
            100,
            index ->
                new Mutation.PutPart(
                    createKey(name),
                    uploadId,
                    new PartRecord(
                        firstNumber + index, template.summary(), template.blobs(), null)));
      }
    }
  }

  /** Changes the tags of all objects in one request, and repeats what does not fit its batch. */
  private static void rewriteLargeObjects(TestGroup group, KeyValueStore store, ReadLimits limits) {
    storeLargeObjects(group);
    group.maxReadBytes = limits.batchBytes();
    List<Attribute> tags = List.of(new Attribute("name", "value"));
    for (int changedCount = 0; changedCount < OBJECT_COUNT; ) {
      int start = changedCount;
      List<MutationStatus> statuses =
          write(
              group,
              OBJECT_COUNT - start,
              index -> new Mutation.SetTags(createKey("key" + (start + index)), tags));
      assertThat(statuses).startsWith(MutationStatus.OK);
      changedCount += Collections.frequency(statuses, MutationStatus.OK);
    }
    RowKeys.getObjectRows(KeyRange.ALL)
        .forEachRow(
            store,
            (_, value) -> assertThat(ObjectRecord.CODEC.decode(value).tags()).isEqualTo(tags));
  }

  private static void storeLargeObjects(TestGroup group) {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      group.write(createPut("key" + index, "etag", LongStream.range(0, 40_000).toArray()));
    }
  }

  private static List<MutationStatus> write(
      TestGroup group, int count, IntFunction<Mutation> createMutation) {
    return group.write(IntStream.range(0, count).mapToObj(createMutation).toArray(Mutation[]::new));
  }

  private static int countRows(KeyValueStore store, char table) {
    int[] count = {0};
    new RowKeys.RowRange(new byte[] {(byte) table}, new byte[] {(byte) (table + 1)})
        .forEachRow(store, (_, _) -> count[0]++);
    return count[0];
  }
}
