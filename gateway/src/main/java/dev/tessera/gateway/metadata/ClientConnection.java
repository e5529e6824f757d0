package dev.tessera.gateway.metadata;

import dev.tessera.s3.server.Exchange;

/**
 * The connection on which a write has arrived. Called on the write's event loop, with times on its
 * scheduler's clock.
 */
public interface ClientConnection {
  long DISCONNECTED = Exchange.DISCONNECTED;

  /** For a write that arrives when it is first sent, and whose client never gives up. */
  ClientConnection ALWAYS_OPEN =
      new ClientConnection() {
        @Override
        public long getReadNanos() {
          return Long.MAX_VALUE;
        }

        @Override
        public long pollArrivalNanos() {
          return Long.MAX_VALUE;
        }

        @Override
        public long getEarliestSendNanos() {
          return Long.MAX_VALUE;
        }

        @Override
        public long getHeldNanos() {
          return 0;
        }

        @Override
        public long solicitFin() {
          return 0;
        }
      };

  /** Returns when the gateway read the request's last byte. */
  long getReadNanos();

  /**
   * Returns an upper bound on the time at which that byte reached this machine. After any
   * disconnect that has reached this machine, the result is {@link #DISCONNECTED}.
   */
  long pollArrivalNanos();

  /** See {@link Exchange#getHeldNanos}. */
  long getHeldNanos();

  /** See {@link Exchange#getEarliestSendNanos}. */
  long getEarliestSendNanos();

  /** See {@link Exchange#solicitFin}. */
  long solicitFin();
}
