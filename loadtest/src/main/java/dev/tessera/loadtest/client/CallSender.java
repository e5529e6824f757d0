package dev.tessera.loadtest.client;

import io.netty.channel.EventLoop;
import java.util.random.RandomGenerator;

/** Sends the calls of one event loop, and invokes their callbacks on it. */
public interface CallSender {
  /** Creates the sender of one event loop. */
  interface Factory {
    CallSender createSender(
        EventLoop eventLoop, Target target, RetryPolicy retryPolicy, RandomGenerator random);
  }

  /** Starts a call, on an endpoint other than {@code excludedEndpointIndex} if one is available. */
  void sendCall(Call call, int excludedEndpointIndex, CallListener listener);

  /** Ends the calls with a bandwidth limit, which could take hours, and accepts no more of them. */
  default void cancelThrottledCalls() {}
}
