package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiskWaitTimerTest implements Scheduler {
  private record Task(long dueMillis, Runnable action) {}

  private final Queue<Task> tasks = new ArrayDeque<>();
  private final DiskWaitTimer timer = new DiskWaitTimer(this, 15);
  private long nowMillis;

  @Test
  void timesOutEachPendingReadAtItsOwnDeadlineWithOneTimer() {
    CompletableFuture<Boolean> first = timer.awaitRead(new CompletableFuture<>());
    for (; nowMillis < 10; nowMillis++) {
      assertThat(timer.awaitRead(completedFuture(0))).isCompletedWithValue(false);
    }
    CompletableFuture<Boolean> last = timer.awaitRead(new CompletableFuture<>());
    assertThat(tasks).map(Task::dueMillis).containsExactly(15L);

    runNextTask();
    assertThat(first).isCompletedWithValue(true);
    assertThat(last).isNotDone();
    assertThat(tasks).map(Task::dueMillis).containsExactly(25L);

    runNextTask();
    assertThat(last).isCompletedWithValue(true);
    assertThat(tasks).isEmpty();
  }

  private void runNextTask() {
    nowMillis = tasks.element().dueMillis();
    tasks.remove().action().run();
  }

  @Override
  public long getMillis() {
    return nowMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, task));
    return () -> {};
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
