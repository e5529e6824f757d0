package dev.tessera.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PollingIoHandlerTest {
  private int eventCount;
  private boolean blocked;
  private long periodNanos = 250_000;

  private final IoHandler handler =
      new PollingIoHandler(
          new IoHandler() {
            @Override
            public int run(IoHandlerContext context) {
              blocked = context.canBlock();
              return eventCount;
            }

            @Override
            public IoRegistration register(IoHandle handle) {
              throw new UnsupportedOperationException();
            }

            @Override
            public void wakeup() {}

            @Override
            public boolean isCompatible(Class<? extends IoHandle> handleType) {
              return false;
            }
          },
          () -> periodNanos,
          3);

  private boolean runAndCheckBlocked() {
    handler.run(
        new IoHandlerContext() {
          @Override
          public boolean canBlock() {
            return true;
          }

          @Override
          public long delayNanos(long currentTimeNanos) {
            return Long.MAX_VALUE;
          }

          @Override
          public long deadlineNanos() {
            return Long.MAX_VALUE;
          }
        });
    return blocked;
  }

  @Test
  void countsATaskAsBusyWhileItUsesNoCpuTime() throws Exception {
    EventLoopGroup loops = EventLoops.createPollingGroup("test", 1);
    try {
      Duration duration = Duration.ofMillis(500);
      BusyClock clock =
          loops
              .submit(() -> {
                Thread.sleep(duration);
                assertThat(BusyClock.getCurrent().getNanosUntilNow())
                    .isGreaterThanOrEqualTo(duration.toNanos());
                return BusyClock.getCurrent();
              })
              .get();
      await().until(() -> clock.getNanos() >= duration.toNanos());
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void pollsOnlyWhileEventsAreFrequent() {
    assertThat(runAndCheckBlocked()).isTrue();
    eventCount = 1_000_000;
    await().until(() -> !runAndCheckBlocked());
    eventCount = 0;
    await().until(this::runAndCheckBlocked);
  }

  @Test
  void stopsPollingWithoutAPeriod() {
    eventCount = 1_000_000;
    await().until(() -> !runAndCheckBlocked());
    periodNanos = 0;
    await().until(this::runAndCheckBlocked);
  }
}
