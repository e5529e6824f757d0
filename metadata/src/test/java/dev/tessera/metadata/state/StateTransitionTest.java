package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.TERM;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The rules that a correct leader never exercises, and the bounds that short simulations never
 * reach.
 */
class StateTransitionTest {
  private final TestGroup group = new TestGroup();

  @Test
  void rejectsABatchOfASealedOrOlderEpochOfAnotherTermOrOfAUsedVersion() {
    long version = group.getState().version() + 1;
    GroupCommand batch =
        group.createBatch(version, new int[0], group.createRequest(createPut("key", "etag")));

    assertThat(group.apply(batch, TERM + 1).accepted()).as("another term").isFalse();
    group.write();
    assertThat(group.apply(batch).accepted()).as("used version").isFalse();
    GroupCommand later =
        group.createBatch(version + 1, new int[0], group.createRequest(createPut("key", "etag")));
    group.apply(new GroupCommand.Seal());
    assertThat(group.apply(later).accepted()).as("sealed epoch").isFalse();
    group.changeEpoch(new RangeChange.Keep());
    assertThat(group.apply(later).accepted()).as("older epoch").isFalse();
    assertThat(group.findEtag("key")).isNull();
  }

  @Test
  void opensOnlyTheSuccessorOfASealedEpoch() {
    assertThat(group.apply(group.createOpen(2, new RangeChange.Keep())).accepted()).isFalse();
    group.apply(new GroupCommand.Seal());
    assertThat(group.apply(group.createOpen(1, new RangeChange.Keep())).accepted()).isFalse();
    assertThat(group.apply(group.createOpen(3, new RangeChange.Keep())).accepted()).isFalse();
    assertThat(group.apply(group.createOpen(2, new RangeChange.Keep())).accepted()).isTrue();
  }

  @Test
  void remembersAResultAcrossARestartUntilItsDeadlineAndThenRejectsTheRequest() {
    WriteRequest request = group.createRequest(createPut("key", "first"));
    group.applyRequest(request);
    group.write(createPut("key", "second"));
    group.apply(new GroupCommand.Tick(request.deadlineMillis()));
    group.write();
    group.restart();

    assertThat(group.applyRequest(request))
        .isEqualTo(new WriteResult.Applied(0, List.of(MutationResult.OK), List.of()));

    group.apply(new GroupCommand.Tick(request.deadlineMillis() + 1));
    group.write();
    assertThat(group.applyRequest(request)).isEqualTo(new WriteResult.Expired());
    assertThat(group.findEtag("key")).isEqualTo("second");
    group.apply(new GroupCommand.Tick(10 * request.deadlineMillis()));
    group.write();
    assertThat(group.countRows(RowKeys.REQUEST_HISTORY)).isEqualTo(1);
  }

  @Test
  void ignoresAHandoffAfterAnAbortAndAnAbortAfterAHandoff() {
    group.write(createPut("key", "etag"));
    long aborted = startMove();
    group.apply(new GroupCommand.AbortMove(aborted));
    group.changeEpoch(new RangeChange.HandOff(aborted));
    assertThat(group.findEtag("key")).isEqualTo("etag");
    group.apply(new GroupCommand.FinishMove(aborted));

    long handedOff = startMove();
    group.changeEpoch(new RangeChange.HandOff(handedOff));
    group.apply(new GroupCommand.AbortMove(handedOff));

    assertThat(group.getState().moves().outgoing().phase()).isEqualTo(MoveState.Phase.HANDED_OFF);
    assertThat(group.evaluate(new Query.GetObject(createKey("key"))))
        .isEqualTo(new QueryResult.WrongRange());
    assertThat(group.countRows((byte) 'O')).isZero();
  }

  @Test
  void trimsTheOldestChangeRecordsBeyondTheWeightLimit() {
    for (int count = 0; count < 6; count++) {
      group.apply(group.createBatch(group.getState().version() + 1, new int[1 << 20]));
    }

    List<ChangeRecord> records = readChangeLog();

    assertThat(records).hasSize(3);
    assertThat(group.countRows(RowKeys.CHANGE_LOG)).isEqualTo(3);
    assertThat(records.getLast().version()).isEqualTo(group.getState().version());
  }

  @Test
  void chainsChangeRecordsAcrossPagesSkippedVersionsAndEpochs() {
    for (int count = 1; count <= 1_200; count++) {
      if (count % 100 == 0) {
        group.changeEpoch(new RangeChange.Keep());
      } else {
        group.apply(
            group.createBatch(
                group.getState().version() + 2, new int[ChangeLog.MAX_MERGED_HASH_COUNT]));
      }
    }

    List<ChangeRecord> records = readChangeLog();

    assertThat(records).hasSize(1_201);
    for (int index = 1; index < records.size(); index++) {
      assertThat(records.get(index).previousVersion()).isEqualTo(records.get(index - 1).version());
    }
  }

  @Test
  void mergesSmallBatchesButNotAcrossAnOpen() {
    long firstOpenVersion = group.getState().version();
    group.apply(group.createBatch(firstOpenVersion + 1, new int[] {1}));
    group.apply(group.createBatch(firstOpenVersion + 2, new int[] {2, 3}));
    group.changeEpoch(new RangeChange.Keep());
    long secondOpenVersion = group.getState().version();
    group.apply(group.createBatch(secondOpenVersion + 1, new int[] {4}));

    assertThat(readChangeLog())
        .usingRecursiveComparison()
        .isEqualTo(
            List.of(
                ChangeRecord.of(firstOpenVersion, 0, new int[0]),
                new ChangeRecord(
                    firstOpenVersion + 2, firstOpenVersion, new int[] {1, 2, 3}, new int[] {1}),
                ChangeRecord.of(secondOpenVersion, firstOpenVersion + 2, new int[0]),
                ChangeRecord.of(secondOpenVersion + 1, secondOpenVersion, new int[] {4})));
  }

  private long startMove() {
    return group
        .apply(new GroupCommand.StartMove(2, KeyRange.ofBucket(BUCKET_ID)))
        .state()
        .moves()
        .outgoing()
        .number();
  }

  private List<ChangeRecord> readChangeLog() {
    List<ChangeRecord> records = new ArrayList<>();
    ChangeLog log = group.getState().changeLog();
    for (MetadataRpc.ChangeLogPage page = log.readPage(group.store, 0, Long.MAX_VALUE);
        !page.records().isEmpty();
        page = log.readPage(group.store, 0, page.startIndex())) {
      records.addAll(0, page.records());
    }
    return records;
  }
}
