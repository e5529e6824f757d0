package dev.tessera.rpc.netty;

import dev.tessera.rpc.MalformedMessageException;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The calls that await a response on one connection. One timer covers them all, so under steady
 * traffic it fires about once per {@link #OVERDUE_MILLIS}, not once per call.
 */
final class PendingCalls {
  /** A call that has waited this long may be on a connection that loses its packets. */
  private static final long OVERDUE_MILLIS = 250;

  private static final long MIN_SCAN_INTERVAL_MILLIS = 2;
  private static final long MAX_PAUSE_GRACE_MILLIS = 50;
  private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final long NEVER = Long.MAX_VALUE;

  private record Call<R>(
      long id,
      RpcMethod<?, R> method,
      long startMillis,
      long deadlineMillis,
      CompletableFuture<R> result) {
    void complete(int status, ByteBuf payload) {
      try {
        boolean isRaw = method.responseCodec().equals(RawPayload.CODEC);
        if (status != (isRaw ? FrameWriter.STATUS_RAW : FrameWriter.STATUS_OK)) {
          result.completeExceptionally(ErrorMessage.readException(status, payload));
          return;
        }
        R response = method.responseCodec().read(payload);
        if (!result.complete(response)) {
          method.responseCodec().release(response);
        }
      } catch (MalformedMessageException exception) {
        result.completeExceptionally(
            new RpcException(
                Code.INTERNAL,
                "Malformed " + method.name() + " response: " + exception.getMessage()));
      }
    }
  }

  private final String address;
  private final Scheduler scheduler;
  private final Runnable onOverdue;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private Scheduler.Timer timer = () -> {};
  private long timerMillis = NEVER;

  /** {@code onOverdue} runs after each scan that finds a call overdue or timed out. */
  PendingCalls(String address, Scheduler scheduler, Runnable onOverdue) {
    this.address = address;
    this.scheduler = scheduler;
    this.onOverdue = onOverdue;
  }

  int getCount() {
    return calls.size();
  }

  <R> CompletableFuture<R> add(long callId, RpcMethod<?, R> method, long timeoutMillis) {
    long nowMillis = scheduler.getMillis();
    long deadlineMillis = nowMillis + Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS);
    Call<R> call = new Call<>(callId, method, nowMillis, deadlineMillis, new CompletableFuture<>());
    calls.put(callId, call);
    advanceTimer(Math.min(deadlineMillis, nowMillis + OVERDUE_MILLIS));
    return call.result();
  }

  /** Completes a call. A response to a call that has timed out is ignored. */
  void complete(long callId, int status, ByteBuf payload) {
    Call<?> call = calls.remove(callId);
    if (call != null) {
      call.complete(status, payload);
    }
  }

  void failAll(RpcException failure) {
    timer.cancel();
    List<Call<?>> failed = List.copyOf(calls.values());
    calls.clear();
    failed.forEach(call -> call.result().completeExceptionally(failure));
  }

  private void advanceTimer(long deadlineMillis) {
    if (deadlineMillis < timerMillis) {
      timer.cancel();
      timerMillis = deadlineMillis;
      timer =
          scheduler.schedule(
              Math.max(MIN_SCAN_INTERVAL_MILLIS, deadlineMillis - scheduler.getMillis()),
              this::onTimer);
    }
  }

  /**
   * Defers the scan, so that the event loop first reads the responses that arrived during a local
   * pause. A late timer is evidence of such a pause, which may also have held requests back.
   */
  private void onTimer() {
    if (calls.isEmpty()) {
      timerMillis = NEVER;
      return;
    }
    long nowMillis = scheduler.getMillis();
    long graceMillis = Math.clamp(nowMillis - timerMillis, 1, MAX_PAUSE_GRACE_MILLIS);
    timer = scheduler.schedule(graceMillis, () -> expireCalls(nowMillis));
  }

  private void expireCalls(long cutoffMillis) {
    List<Call<?>> expired = new ArrayList<>();
    long nextScanMillis = cutoffMillis + OVERDUE_MILLIS;
    boolean hasOverdueCall = false;
    for (Call<?> call : calls.values()) {
      hasOverdueCall |= call.startMillis() + OVERDUE_MILLIS <= cutoffMillis;
      if (call.deadlineMillis() <= cutoffMillis) {
        expired.add(call);
      } else {
        nextScanMillis = Math.min(nextScanMillis, call.deadlineMillis());
      }
    }
    timerMillis = NEVER;
    if (expired.size() < calls.size()) {
      advanceTimer(nextScanMillis);
    }
    if (hasOverdueCall || !expired.isEmpty()) {
      onOverdue.run();
    }
    for (Call<?> call : expired) {
      calls.remove(call.id());

      call.result()
          .completeExceptionally(
              new RpcException(
                  Code.TIMEOUT,
                  call.method().name()
                      + " to "
                      + address
                      + " timed out after "
                      + (call.deadlineMillis() - call.startMillis())
                      + " ms"));
    }
  }
}
