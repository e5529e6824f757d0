package dev.tessera.gateway.admission;

import java.util.concurrent.atomic.AtomicInteger;

/** A request of the user {@code hashUser}, for the target {@code hashTarget}. */
record TestCaller(int hashUser, int hashTarget, int getAttemptNumber) implements Caller {
  private static final AtomicInteger NEXT_TARGET = new AtomicInteger();

  /** Returns the first attempt of a new request. */
  static TestCaller ofUser(int user) {
    return new TestCaller(user, NEXT_TARGET.incrementAndGet(), 0);
  }
}
