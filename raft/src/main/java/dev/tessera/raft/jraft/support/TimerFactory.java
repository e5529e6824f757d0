package dev.tessera.raft.jraft.support;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import dev.tessera.raft.LeaderMonitor;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces JRaft's timer wheels, which wake every millisecond even when idle. JRaft loads this
 * class through META-INF/services.
 */
@SPI(priority = 100)
public final class TimerFactory extends DefaultRaftTimerFactory {
  private static final long MIN_LEADER_CHECK_MILLIS = 40;
  private static final long MAX_LEADER_CHECK_MILLIS = 240;

  /** The factory is global, so a node binds its own timer while JRaft initializes it. */
  public static final ScopedValue<Timer> ELECTION_TIMER = ScopedValue.newInstance();

  public static final ScopedValue<NodeOptions> NODE_OPTIONS = ScopedValue.newInstance();

  public static final ScopedValue<BooleanSupplier> IS_AWAITING_VOTES = ScopedValue.newInstance();

  /**
   * A candidate would otherwise start the next term before its votes have arrived, if it is starved
   * or a disk is slow.
   */
  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    NodeOptions options = NODE_OPTIONS.get();
    return new VoteTimer(
        name,
        IS_AWAITING_VOTES.get(),
        delayMillis ->
            delayMillis
                + options.getLeaderLeaseTimeoutMs()
                - LeaderMonitor.MIN_ELECTION_TIMEOUT_MILLIS);
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return ELECTION_TIMER.get();
  }

  /**
   * The election timer only checks whether the leader has been silent for the election timeout. At
   * JRaft's period of one timeout or more, a failure could go unnoticed for over two timeouts.
   */
  public static ExecutorTimer createElectionTimer(String name) {
    return new ExecutorTimer(
        name,
        _ ->
            ThreadLocalRandom.current().nextLong(MIN_LEADER_CHECK_MILLIS, MAX_LEADER_CHECK_MILLIS));
  }

  @Override
  public Timer createTimer(String name) {
    return new ExecutorTimer(name, LongUnaryOperator.identity());
  }

  public static final class ExecutorTimer implements Timer {
    private final ScheduledExecutorService executor;
    private final LongUnaryOperator adjustDelayMillis;
    private volatile @Nullable Timeout lastTimeout;

    ExecutorTimer(String name, LongUnaryOperator adjustDelayMillis) {
      executor = Threads.createTimer(name);
      this.adjustDelayMillis = adjustDelayMillis;
    }

    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      CompletableFuture<Timeout> handle = new CompletableFuture<>();
      Future<?> future =
          executor.schedule(
              () -> {
                task.run(handle.join());
                return null;
              },
              adjustDelayMillis.applyAsLong(unit.toMillis(delay)),
              TimeUnit.MILLISECONDS);
      handle.complete(new FutureTimeout(this, task, future));
      lastTimeout = handle.join();
      return handle.join();
    }

    /** Runs the last scheduled task at once, unless it has run or is cancelled. */
    public void expireLastTimeout() {
      executor.submit(() -> {
        Timeout timeout = lastTimeout;
        if (timeout != null && !timeout.isCancelled() && timeout.cancel()) {
          timeout.task().run(timeout);
        }
        return null;
      });
    }

    @Override
    public Set<Timeout> stop() {
      executor.shutdown();
      return Set.of();
    }
  }

  /** Defers each timeout until {@code isAwaitingVotes} returns false. */
  private static final class VoteTimer implements Timer {
    private final ScheduledExecutorService executor;
    private final BooleanSupplier isAwaitingVotes;
    private final LongUnaryOperator adjustDelayMillis;

    VoteTimer(String name, BooleanSupplier isAwaitingVotes, LongUnaryOperator adjustDelayMillis) {
      executor = Threads.createTimer(name);
      this.isAwaitingVotes = isAwaitingVotes;
      this.adjustDelayMillis = adjustDelayMillis;
    }

    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      CompletableFuture<Boolean> expiry = new CompletableFuture<>();
      Timeout timeout = new FutureTimeout(this, task, expiry);
      scheduleCheck(timeout, expiry, adjustDelayMillis.applyAsLong(unit.toMillis(delay)));
      return timeout;
    }

    private void scheduleCheck(
        Timeout timeout, CompletableFuture<Boolean> expiry, long delayMillis) {
      executor.schedule(
          () -> {
            if (!expiry.isCancelled() && isAwaitingVotes.getAsBoolean()) {
              // The random delay separates the retries of two candidates that split the vote.
              scheduleCheck(
                  timeout,
                  expiry,
                  ThreadLocalRandom.current()
                      .nextLong(MIN_LEADER_CHECK_MILLIS, MAX_LEADER_CHECK_MILLIS));
            } else if (expiry.complete(true)) {
              timeout.task().run(timeout);
            }
            return null;
          },
          delayMillis,
          TimeUnit.MILLISECONDS);
    }

    @Override
    public Set<Timeout> stop() {
      executor.shutdown();
      return Set.of();
    }
  }

  private record FutureTimeout(Timer timer, TimerTask task, Future<?> future) implements Timeout {
    @Override
    public boolean isExpired() {
      return future.isDone() && !future.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public boolean cancel() {
      return future.cancel(false);
    }
  }
}
