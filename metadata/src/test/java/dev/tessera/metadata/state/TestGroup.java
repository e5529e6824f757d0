package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.notification.NotificationRule;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.NodeRef;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A state machine on an in-memory store, with an open epoch that owns every key. */
public final class TestGroup implements GroupStateMachine.Listener {
  public static final long BUCKET_ID = 7;
  static final long TERM = 3;
  private static final NodeRef NODE = new NodeRef(1, "node");

  public final KeyValueStore store;
  public long minWallClockMillis;
  int groupId = 1;
  int maxReadBytes;
  public boolean ordersTimes;
  boolean diskFull;
  boolean deletesWhenFull = true;
  private GroupStateMachine machine;
  private long logIndex;
  private long requestSequence;

  public TestGroup() {
    this(KeyRange.ALL);
  }

  public TestGroup(KeyValueStore store) {
    this(store, KeyRange.ALL);
  }

  public TestGroup(KeyRange... ranges) {
    this(new InMemoryKeyValueStore(), ranges);
  }

  private TestGroup(KeyValueStore store, KeyRange... ranges) {
    this.store = store;
    restart();
    changeEpoch(new RangeChange.Initialize(List.of(ranges)));
  }

  public static ObjectKey createKey(String name) {
    return ObjectKey.of(BUCKET_ID, name);
  }

  static List<BlobRef> createBlobs(long... ids) {
    return Arrays.stream(ids).mapToObj(id -> new BlobRef(1, 0, id, 1)).toList();
  }

  public static ObjectRecord createObject(String etag, long... blobIds) {
    return new ObjectRecord(
        new ObjectSummary(1, 0, etag),
        new Content(new byte[0], createBlobs(blobIds)),
        List.of(),
        List.of(),
        null,
        null);
  }

  public static Mutation createPut(String name, String etag, long... blobIds) {
    return new Mutation.PutObject(createKey(name), createObject(etag, blobIds), Condition.NONE);
  }

  public static Mutation createUpload(String name, String uploadId) {
    return new Mutation.CreateUpload(
        createKey(name), new UploadRecord(uploadId, 0, List.of(), List.of(), null, null));
  }

  public static Mutation createPart(String name, String uploadId, int number, long blobId) {
    return new Mutation.PutPart(
        createKey(name),
        uploadId,
        new PartRecord(number, new ObjectSummary(1, 0, "part"), createBlobs(blobId), null));
  }

  public GroupStateMachine getMachine() {
    return machine;
  }

  /** Opens the next epoch with {@code replicas}. */
  public void setReplicas(List<NodeRef> replicas) {
    apply(new GroupCommand.Seal());
    apply(
        new GroupCommand.Open(
            getState().record().epoch() + 1,
            NODE,
            new WitnessIdentity(NODE, 1),
            replicas,
            new RangeChange.Keep()));
  }

  /** Discards everything but the store. */
  void restart() {
    machine = new GroupStateMachine(this, new ObjectRowCache(64 << 10, Arena.ofAuto()));
    machine.restore(store);
  }

  boolean isCached(ObjectKey key) {
    return machine.readCache((view, _) -> view.get(RowKeys.getObjectRow(key))) != null;
  }

  public GroupState getState() {
    return machine.getState();
  }

  public ApplyResult apply(GroupCommand command) {
    return apply(command, TERM);
  }

  ApplyResult apply(GroupCommand command, long term) {
    return machine.apply(++logIndex, term, GroupCommand.CODEC.encode(command));
  }

  GroupCommand createOpen(int epoch, RangeChange change) {
    return new GroupCommand.Open(epoch, NODE, new WitnessIdentity(NODE, 1), List.of(NODE), change);
  }

  public void changeEpoch(RangeChange change) {
    apply(new GroupCommand.Seal());
    assertThat(apply(createOpen(getState().record().epoch() + 1, change)).accepted()).isTrue();
  }

  /** Adopts the range of an unused bucket, with the retry history of {@code source}. */
  void adoptRetries(TestGroup source) {
    MoveState.MoveId id = new MoveState.MoveId(2, logIndex);
    apply(new GroupCommand.BeginImport(id, KeyRange.ofBucket(BUCKET_ID + logIndex)));
    assertThat(getState().moves().isImporting(id)).isTrue();
    changeEpoch(new RangeChange.Adopt(id, 0, RetryHistory.readNewestResults(source.store)));
  }

  /** Compares every field of the state machines by reflection, except for the row cache. */
  void assertSameMemory(TestGroup expected) {
    assertThat(machine)
        .usingRecursiveComparison()
        .ignoringFields(
            "listener",
            "store",
            "readExecutor",
            "rowCache",
            "cachedRows",
            "callTable.filtersByNumber")
        .isEqualTo(expected.machine);
  }

  WriteRequest createRequest(Mutation... mutations) {
    return new WriteRequest(
        groupId,
        new WriteRequest.Id(1, ++requestSequence),
        getState().clockMillis() + WriteRequest.LIFETIME_MILLIS,
        List.of(mutations));
  }

  GroupCommand createBatch(long version, int[] hashes, WriteRequest... requests) {
    return new GroupCommand.Batch(
        version,
        getState().clockMillis(),
        hashes,
        List.of(requests),
        diskFull,
        new int[0],
        minWallClockMillis,
        maxReadBytes,
        ordersTimes,
        deletesWhenFull);
  }

  WriteResult applyRequest(WriteRequest request) {
    return apply(createBatch(getState().version() + 1, new int[0], request))
        .writeResults()
        .getFirst();
  }

  /** Applies {@code mutations} in one batch. */
  public List<MutationStatus> write(Mutation... mutations) {
    return ((WriteResult.Applied) applyRequest(createRequest(mutations))).getStatuses();
  }

  public ApplyResult writeCalls(List<Mutation> mutations, List<WriteRequest.Origin> origins) {
    WriteRequest request = createRequest();
    return apply(
        createBatch(
            getState().version() + 1,
            new int[0],
            new WriteRequest(groupId, request.id(), request.deadlineMillis(), mutations, origins)));
  }

  /** Returns all rows of {@code range}, as a move sends them. */
  public RangeRows.Chunk exportRows(KeyRange range) {
    List<RangeRows.Row> rows =
        RangeRows.readPage(store, range, new byte[1], Integer.MAX_VALUE).getRows();
    return new RangeRows.Chunk(List.of(), RangeRows.exportRows(store, rows), List.of(), List.of());
  }

  /** Returns the keys and values of {@link #exportRows}, in a form that has {@code equals}. */
  public List<ByteBuffer> listRows(KeyRange range) {
    return exportRows(range).rows().stream()
        .flatMap(row -> Stream.of(row.key(), row.value()))
        .map(ByteBuffer::wrap)
        .toList();
  }

  public int countCallRows() {
    return countRows(RowKeys.CALLS) + countRows(RowKeys.CALLS_BY_PERIOD);
  }

  /** Applies {@code mutation}, and returns the ID of the version that it names. */
  public VersionId writeVersion(Mutation mutation) {
    MutationResult result =
        ((WriteResult.Applied) applyRequest(createRequest(mutation))).results().getFirst();
    assertThat(result.status()).isEqualTo(MutationStatus.OK);
    return result.version() == null ? VersionId.NULL : result.version().id();
  }

  public BucketSettings getSettings() {
    return ((QueryResult.SettingsSegment)
            evaluate(new Query.GetSettings(KeyRange.ofBucket(BUCKET_ID))))
        .settings();
  }

  /** Sends all events of the bucket to each of {@code webhookNames}. */
  public void enableEvents(String... webhookNames) {
    List<NotificationRule> rules =
        Stream.of(webhookNames)
            .map(name ->
                new NotificationRule(
                    name,
                    name,
                    NotificationRule.Element.QUEUE,
                    List.of(),
                    -1,
                    NotificationRule.Affix.EMPTY,
                    NotificationRule.Affix.EMPTY))
            .toList();
    changeSettings(settings ->
        settings.withNotifications(new NotificationSettings("bucket", "region", rules)));
  }

  public void changeSettings(UnaryOperator<BucketSettings> change) {
    assertThat(write(new Mutation.ChangeSettings(createKey(""), change.apply(getSettings()))))
        .containsExactly(MutationStatus.OK);
  }

  /**
   * Returns the entity tag of each version in listing order, and {@code marker} for a delete
   * marker.
   */
  public List<String> listVersions() {
    Query query =
        new Query.ListVersions(
            createKey(""), KeyRange.ofBucket(BUCKET_ID), null, "", Integer.MAX_VALUE);
    return ((QueryResult.VersionSegment) evaluate(query))
        .entries().stream()
            .map(entry -> entry.version().deleteMarker() ? "marker" : entry.summary().etag())
            .toList();
  }

  public QueryResult evaluate(Query query) {
    QueryResult expected = createReader(query).apply(store, getState());
    assertThat(machine.readSnapshot(createReader(query)))
        .usingRecursiveComparison()
        .isEqualTo(expected);
    return expected;
  }

  /** Returns null unless the cache alone serves {@code query}. */
  QueryResult evaluateFromCache(Query query) {
    return machine.readCache(createReader(query));
  }

  private static BiFunction<KeyValueView, GroupState, QueryResult> createReader(Query query) {
    return (view, state) ->
        new QueryEvaluator(view, state.record())
            .evaluateQueries(List.of(query), ReadLimits.DEFAULT)
            .getFirst();
  }

  /** Returns the entity tag of an object, or null. */
  String findEtag(String name) {
    return evaluate(new Query.GetObject(createKey(name))) instanceof QueryResult.FoundObject found
        ? found.decodeObject().summary().etag()
        : null;
  }

  public List<Long> getGarbageIds() {
    return getState().garbage().readPage(store, Long.MAX_VALUE).blobs().stream()
        .map(BlobRef::id)
        .toList();
  }

  int countRows(byte table) {
    List<byte[]> keys = new ArrayList<>();
    new RowKeys.RowRange(new byte[] {table}, new byte[] {(byte) (table + 1)})
        .forEachRow(store, (key, _) -> keys.add(key));
    return keys.size();
  }

  @Override
  public void onApplied(GroupState state) {}

  @Override
  public void onLeaderStart(long term) {}

  @Override
  public void onLeaderStop() {}
}
