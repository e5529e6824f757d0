package dev.tessera.rpc.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class CoalescingExecutorTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<Runnable> poolTasks = new ArrayList<>();
  private boolean isOnLoop = true;
  private boolean isPoolFull;
  private int completedCount;
  private final CoalescingExecutor executor =
      new CoalescingExecutor(this::addPoolTask, () -> isOnLoop ? scheduler : null);

  @Test
  void wakesOneThreadForTheTasksOfEachIteration() {
    for (int count = 0; count < 10; count++) {
      scheduler.schedule(count, () -> submitTasks(3));
    }
    scheduler.advanceClock(0);

    for (int count = 0; count < 10; count++) {
      assertThat(poolTasks).hasSize(1);
      poolTasks.removeFirst().run();
      scheduler.advanceClock(1);
    }

    assertThat(completedCount).isEqualTo(30);
  }

  @Test
  void startsAWorkerForEachTaskThatStillWaits() {
    submitTasks(4);
    scheduler.advanceClock(0);
    assertThat(poolTasks).hasSize(1);

    scheduler.advanceClock(100);

    assertThat(poolTasks).hasSize(5);
  }

  @Test
  void keepsAcceptedTasksAndRejectsFurtherOnesWhileThePoolIsFull() {
    isPoolFull = true;
    submitTasks(CoalescingExecutor.MAX_QUEUED_TASK_COUNT);
    assertThatThrownBy(() -> submitTasks(1)).isInstanceOf(RejectedExecutionException.class);
    scheduler.advanceClock(10);

    isPoolFull = false;
    scheduler.advanceClock(1);
    poolTasks.forEach(Runnable::run);

    assertThat(completedCount).isEqualTo(CoalescingExecutor.MAX_QUEUED_TASK_COUNT);
  }

  @Test
  void passesTheTasksOfOtherThreadsAtOnce() {
    isOnLoop = false;

    submitTasks(2);

    assertThat(poolTasks).hasSize(2);
  }

  private void submitTasks(int taskCount) {
    for (int count = 0; count < taskCount; count++) {
      executor.execute(() -> completedCount++);
    }
  }

  private void addPoolTask(Runnable task) {
    if (isPoolFull) {
      throw new RejectedExecutionException("The test's pool is full");
    }
    poolTasks.add(task);
  }
}
