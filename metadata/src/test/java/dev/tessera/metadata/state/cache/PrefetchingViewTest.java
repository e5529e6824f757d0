package dev.tessera.metadata.state.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PrefetchingViewTest {
  private static final int KEY_COUNT = PrefetchingView.MIN_MUTATION_COUNT;

  private final List<Runnable> tasks = new ArrayList<>();
  private Function<byte[], byte @Nullable []> readValue = PrefetchingViewTest::computeValue;
  private int readCount;

  @Test
  void readsEachRowOnceWhicheverThreadReachesItFirst() {
    PrefetchingView view = startView(KEY_COUNT, tasks::add);
    checkRows(view, 0, 100);
    tasks.forEach(Runnable::run);
    assertThat(readCount).isEqualTo(KEY_COUNT);

    checkRows(view, 100, KEY_COUNT);

    assertThat(readCount).isEqualTo(KEY_COUNT);
    checkRows(view, 0, KEY_COUNT); // A row that is read again comes from the store.
  }

  @Test
  void startsNoTaskForASmallBatch() {
    checkRows(startView(KEY_COUNT - 1, tasks::add), 0, KEY_COUNT - 1);

    assertThat(tasks).isEmpty();
  }

  @Test
  void readsAllRowsIfThePoolIsFull() {
    PrefetchingView view =
        startView(
            KEY_COUNT,
            _ -> {
              throw new RejectedExecutionException();
            });

    checkRows(view, 0, KEY_COUNT);
  }

  @Test
  void doesNotTakeAFailedReadForAnAbsentRow() {
    readValue =
        _ -> {
          throw new RpcException(RpcException.Code.UNAVAILABLE, "The store is closed");
        };
    PrefetchingView view = startView(KEY_COUNT, Runnable::run);
    readValue = PrefetchingViewTest::computeValue;

    checkRows(view, 0, KEY_COUNT);
  }

  @Test
  void boundsTheBytesOfLargeRows() {
    readValue = _ -> new byte[PrefetchingView.MAX_BYTES_PER_TASK / 2];

    startView(KEY_COUNT, Runnable::run);

    assertThat(readCount).isEqualTo(2 * PrefetchingView.TASK_COUNT);
  }

  @Test
  void readsNothingOnceTheStoreMayChange() {
    PrefetchingView view = startView(KEY_COUNT, tasks::add);

    view.close();
    tasks.forEach(Runnable::run);

    assertThat(readCount).isZero();
    assertThatIllegalStateException().isThrownBy(() -> view.get(createRow(0)));
  }

  private PrefetchingView startView(int keyCount, Executor executor) {
    WriteRequest request =
        new WriteRequest(
            1,
            new WriteRequest.Id(1, 1),
            0,
            IntStream.range(0, keyCount)
                .mapToObj(index -> TestGroup.createPut("key" + index, "etag"))
                .toList());
    return PrefetchingView.start(new CountingView(), List.of(request), executor);
  }

  private static void checkRows(KeyValueView view, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      assertThat(view.get(createRow(index))).isEqualTo(computeValue(createRow(index)));
    }
  }

  private static byte[] createRow(int index) {
    return RowKeys.getObjectRow(TestGroup.createKey("key" + index));
  }

  /** Every other row is absent. */
  private static byte @Nullable [] computeValue(byte[] row) {
    return row[row.length - 1] % 2 == 0 ? null : row;
  }

  private final class CountingView implements KeyValueView {
    @Override
    public byte @Nullable [] get(byte[] key) {
      readCount++;
      return readValue.apply(key);
    }

    @Override
    public Cursor openCursor(byte[] start, byte[] end) {
      throw new UnsupportedOperationException();
    }
  }
}
