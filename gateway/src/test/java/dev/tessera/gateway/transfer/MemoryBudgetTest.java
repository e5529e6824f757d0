package dev.tessera.gateway.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import org.junit.jupiter.api.Test;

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
}
