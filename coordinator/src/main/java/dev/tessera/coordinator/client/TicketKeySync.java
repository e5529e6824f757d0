package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.TicketKeys;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives a gateway the TLS ticket keys of the coordinators' leader, so that a session resumes at any
 * gateway. Without a leader, the gateway keeps rotating keys of its own.
 */
final class TicketKeySync {
  private static final long POLL_PERIOD_MILLIS = 30_000;
  private static final long RETRY_DELAY_MILLIS = 5_000;

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<TicketKeys>> keySource;
  private final Consumer<List<byte[]>> listener;
  private final TicketKeyRing ring;

  TicketKeySync(
      Scheduler scheduler,
      Supplier<CompletableFuture<TicketKeys>> keySource,
      Consumer<List<byte[]>> listener) {
    this.scheduler = scheduler;
    this.keySource = keySource;
    this.listener = listener;
    this.ring = new TicketKeyRing(scheduler::getMillis);
  }

  /** Polls now, and from then on periodically. */
  void pollKeys() {
    Futures.onComplete(
        keySource.get(),
        shared -> {
          ring.adoptKeys(shared);
          finishPoll(POLL_PERIOD_MILLIS);
        },
        _ -> finishPoll(RETRY_DELAY_MILLIS));
  }

  private void finishPoll(long delayMillis) {
    scheduler.schedule(delayMillis, this::pollKeys);
    listener.accept(ring.getKeys().keys().stream().map(TicketKeys.Key::secret).toList());
  }
}
