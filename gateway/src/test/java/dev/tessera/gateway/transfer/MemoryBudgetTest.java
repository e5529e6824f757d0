package dev.tessera.gateway.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
  @Test
  void servesWaitersInOrderWithinTheCapacity() {
    EventExecutor loop = new DefaultEventExecutor();
    MemoryBudget budget = new MemoryBudget(100);
    var first = budget.reserveBytes(60, loop).resultNow();
    var large = budget.reserveBytes(95, loop);
    var small = budget.reserveBytes(10, loop);
    assertThat(budget.getReservedBytes()).isEqualTo(60);
    first.release();
    assertThat(budget.getReservedBytes()).isEqualTo(95);
    assertThat(small).isNotDone();
    large.join().release();
    small.join().release();
    assertThat(budget.getReservedBytes()).isZero();
    loop.shutdownGracefully();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "2, false"})
  void prefersAnUrgentWaiterUnlessAnotherHasWaitedTwiceAsLong(
      int delaySeconds, boolean urgentIsFirst) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    MemoryBudget budget = new MemoryBudget(100);
    var holder = budget.reserveBytes(100, channel.eventLoop()).resultNow();
    var other = budget.reserveBytes(100, channel.eventLoop());
    channel.advanceTimeBy(delaySeconds, TimeUnit.SECONDS);
    var urgent =
        budget.reserveBytes(
            100,
            new MemoryBudget.Priority(
                channel.eventLoop().ticker().nanoTime(), MemoryBudget.MAX_WAIT_MILLIS),
            channel.eventLoop());
    channel.advanceTimeBy(1, TimeUnit.SECONDS);

    holder.release();
    channel.runPendingTasks();

    assertThat(urgent.isDone()).isEqualTo(urgentIsFirst);
    assertThat(other.isDone()).isEqualTo(!urgentIsFirst);
  }
}
