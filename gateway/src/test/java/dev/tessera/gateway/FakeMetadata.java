package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.admission.Caller;
import dev.tessera.gateway.admission.Permit;
import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.PrefixWatcher;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteListener;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.DateLimits;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The real state machine of one group, without Raft, witness or cache, shared by all event loops.
 */
final class FakeMetadata {
  private static final long TERM = 1;
  private static final GroupCommand ROTATION =
      new GroupCommand.RotateCalls(0, WriteRequest.Invocation.RETENTION_MILLIS);

  private final NavigableMap<ObjectKey, ObjectRecord> currentObjects =
      new ConcurrentSkipListMap<>();

  /** The current objects, as the state machine has stored them. */
  final NavigableMap<ObjectKey, ObjectRecord> objects =
      Collections.unmodifiableNavigableMap(currentObjects);

  volatile Runnable beforeWait = () -> {};
  final AtomicInteger waitCount = new AtomicInteger();
  final AtomicInteger deadlineCount = new AtomicInteger();
  final AtomicInteger watchCount = new AtomicInteger();
  final List<WriteDeadline> writeDeadlines = new CopyOnWriteArrayList<>();
  final List<String> orderChecks = new CopyOnWriteArrayList<>();
  volatile boolean overtakesOrderChecks;
  volatile boolean admitting = true;
  volatile boolean admittingReads = true;

  /** The cost of the last write that has passed its user's window. */
  volatile int lastLargeWriteCost;

  /** Unless it is null, every request is deferred, and passed to this in a later task. */
  volatile Consumer<Admission.Deferred> deferredAction;

  volatile ObjectKey lastAdmittedKey;
  volatile boolean clocksAgree = true;

  /** Replaces the gateway's time unless it is 0. */
  volatile long fixedTimeMillis;

  volatile int wireVersion = WireVersions.VERSION_4;
  volatile boolean deadlinesExpired;
  volatile long localClockMillis;

  volatile boolean hasGroupPerBucket;
  volatile RuntimeException failure;
  volatile Runnable afterNextRead;
  volatile Runnable afterNextWrite;

  /** Runs after each query has been evaluated. */
  volatile Consumer<Query> afterQuery = _ -> {};

  /**
   * Runs while a deletion is delayed, which then polls its connection again, as after a stale
   * stamp.
   */
  volatile Runnable duringNextDeletion;

  /** The amount by which the replicas' clocks are ahead of the gateway's. */
  volatile long clockOffsetMillis;

  final GroupStateMachine machine =
      new GroupStateMachine(new IgnoredEvents(), new ObjectRowCache(64 << 10, Arena.ofAuto()));
  private long logIndex;

  FakeMetadata() {
    NodeRef node = new NodeRef(1, "node");
    machine.restore(new InMemoryKeyValueStore());
    applyCommand(new GroupCommand.Seal());
    applyCommand(
        new GroupCommand.Open(
            1,
            node,
            new WitnessIdentity(node, 1),
            List.of(node),
            new RangeChange.Initialize(List.of(KeyRange.ALL))));
    applyCommand(ROTATION);
  }

  void putObject(ObjectKey key, ObjectRecord object) {
    applyMutation(new Mutation.PutObject(key, object, Condition.NONE));
  }

  MutationResult applyMutation(Mutation mutation) {
    return applyMutation(mutation, null);
  }

  synchronized void applyTick(long dateLimitMillis) {
    applyCommand(new GroupCommand.Tick(0, dateLimitMillis));
  }

  /** Opens the epoch of a restart that may have lost writes with {@code lostDates}. */
  synchronized void restartGroup(LostDates lostDates) {
    EpochRecord record = machine.getState().record();
    applyCommand(new GroupCommand.Seal());
    applyCommand(
        new GroupCommand.Open(
            record.epoch() + 1,
            record.leader(),
            record.witness(),
            record.fenceSet(),
            new RangeChange.Replace(List.of(KeyRange.ALL), false, 1, List.of(lostDates))));
  }

  /** Advances the group's clock, and removes the rows of calls that have expired by then. */
  synchronized void expireCalls(long clockMillis) {
    applyCommand(ROTATION);
    applyCommand(new GroupCommand.Tick(clockMillis));
    applyCommand(ROTATION);
  }

  MetadataClient createClient(EventLoop loop) {
    return new MetadataClient() {
      @Override
      public void startRead(Query query, ReadListener listener) {
        Futures.forwardOutcome(
            readQuery(query, listener), listener::onReadCompleted, listener::onReadFailed);
      }

      @Override
      public void startWrite(Mutation mutation, WriteSource source, WriteListener listener) {
        Futures.forwardOutcome(
            writeMutation(mutation, source), listener::onWriteCompleted, listener::onWriteFailed);
      }

      @Override
      public CompletableFuture<QueryResult> readQuery(Query query, Requester requester) {
        return call(
            loop,
            () -> {
              QueryResult result = evaluateQuery(query);
              if (result instanceof QueryResult.BucketClosed) {
                throw new BucketClosedException(query.getStart().getBucketId());
              }
              afterQuery.accept(query);
              Runnable action = afterNextRead;
              if (action != null
                  && (query instanceof Query.GetObject || query instanceof Query.GetVersion)) {
                afterNextRead = null;
                action.run();
              }
              return result;
            });
      }

      @Override
      public PrefixWatcher getPrefixWatcher() {
        return new PrefixWatcher() {
          @Override
          public Baseline getBaseline(ObjectKey prefix) {
            return new Baseline(1, machine.getState().version());
          }

          @Override
          public Runnable startWatch(ObjectKey prefix, Baseline baseline, Listener listener) {
            CompletableFuture<Boolean> ended = new CompletableFuture<>();
            Future<?> timer =
                loop.scheduleWithFixedDelay(
                    () -> {
                      watchCount.incrementAndGet();
                      if ((listener.isEnding() || machine.getState().version() > baseline.version())
                          && ended.complete(true)) {
                        listener.onWatchEnded();
                      }
                    },
                    20,
                    20,
                    TimeUnit.MILLISECONDS);
            ended.thenRun(() -> timer.cancel(false));
            return () -> ended.complete(true);
          }
        };
      }

      @Override
      public boolean allowsWireVersion(int version) {
        return version <= wireVersion;
      }

      @Override
      public OptionalLong correctTime(long localMillis) {
        return clocksAgree
            ? OptionalLong.of(fixedTimeMillis == 0 ? localMillis : fixedTimeMillis)
            : OptionalLong.empty();
      }

      @Override
      public List<LostDates> getLostDates() {
        return machine.getState().getDates().lostDates();
      }

      @Override
      public DateLimits getDateLimits() {
        GroupState state = machine.getState();
        return new DateLimits(
            Map.of(
                1,
                new GroupStatus(
                    1,
                    state.record(),
                    0,
                    0,
                    true,
                    true,
                    List.of(),
                    false,
                    0,
                    0,
                    0,
                    state.dateLimitMillis(),
                    List.of())));
      }

      @Override
      public WriteDeadline createDeadline() {
        return new WriteDeadline(
            Map.of(0, (long) deadlineCount.incrementAndGet()), localClockMillis);
      }

      @Override
      public CompletableFuture<MutationResult> writeMutation(
          Mutation mutation, WriteSource source) {
        Runnable delay = duringNextDeletion;
        if (delay != null && mutation instanceof Mutation.DeleteObject) {
          duringNextDeletion = null;
          return CompletableFuture.runAsync(delay)
              .thenComposeAsync(
                  _ -> {
                    if (source.connection().pollArrivalNanos() == ClientConnection.DISCONNECTED) {
                      throw new RpcException(RpcException.Code.UNAVAILABLE, "The client has left");
                    }
                    return writeMutation(mutation, source);
                  },
                  loop);
        }
        writeDeadlines.add(source.deadline());
        if (source.connection() != null && mutation instanceof Mutation.CheckAttempt) {
          orderChecks.add(
              new String(mutation.key().getName(), StandardCharsets.UTF_8)
                  + (source.isCheckOnly() ? " checked" : " written"));
          if (overtakesOrderChecks) {
            return CompletableFuture.completedFuture(MutationResult.of(MutationStatus.OVERTAKEN));
          }
        }
        return deadlinesExpired
            ? CompletableFuture.failedFuture(
                new RpcException(RpcException.Code.UNAVAILABLE, "The deadline has passed"))
            : call(
                loop,
                () -> {
                  MutationResult result = applyMutation(mutation, source.invocation());
                  Runnable action = afterNextWrite;
                  if (action != null) {
                    afterNextWrite = null;
                    action.run();
                  }
                  if (result.status() == MutationStatus.BUCKET_CLOSED) {
                    throw new BucketClosedException(mutation.key().getBucketId());
                  }
                  return result;
                });
      }

      @Override
      public List<KeyRange> splitBucket(long bucketId) {
        return List.of(KeyRange.ofBucket(bucketId));
      }

      @Override
      public CompletableFuture<MutationStatus> writeToEachPart(
          KeyRange range, Function<KeyRange, Mutation> createMutation) {
        return call(loop, () -> applyMutation(createMutation.apply(range)).status());
      }
    };
  }

  private <T> CompletableFuture<T> call(EventLoop loop, Supplier<T> action) {
    assertThat(loop.inEventLoop()).isTrue();
    return CompletableFuture.supplyAsync(
        () -> {
          synchronized (this) {
            if (failure != null) {
              throw failure;
            }
            return action.get();
          }
        },
        loop);
  }

  private synchronized MutationResult applyMutation(
      Mutation mutation, WriteRequest.Invocation invocation) {
    WriteRequest request =
        new WriteRequest(
            1,
            new WriteRequest.Id(1, logIndex),
            machine.getState().clockMillis(),
            List.of(mutation),
            List.of(
                new WriteRequest.Origin(
                    0, hasGroupPerBucket ? scopeToBucket(invocation, mutation) : invocation, 0)));
    ApplyResult applied =
        applyCommand(
            new GroupCommand.Batch(
                machine.getState().version() + 1,
                0,
                new int[0],
                List.of(request),
                false,
                new int[0],
                System.currentTimeMillis() + clockOffsetMillis,
                0,
                true,
                true,
                0,
                new int[0],
                new int[0],
                wireVersion >= WireVersions.VERSION_4));
    currentObjects.compute(
        mutation.key(),
        (key, known) ->
            evaluateQuery(new Query.GetObject(key))
                .findObject()
                .filter(ObjectRecord::isCurrentObject)
                // Records with arrays compare by identity, so an unchanged object keeps its
                // instance.
                .map(stored ->
                    known != null && known.computeFingerprint() == stored.computeFingerprint()
                        ? known
                        : stored)
                .orElse(null));
    return ((WriteResult.Applied) applied.writeResults().getFirst()).results().getFirst();
  }

  /** Separates the retry histories of bucket IDs, as if each were in another group. */
  private static WriteRequest.Invocation scopeToBucket(
      WriteRequest.Invocation invocation, Mutation mutation) {
    long bucketId = mutation.key().getBucketId();
    return invocation == null
        ? null
        : new WriteRequest.Invocation(
            invocation.hash() + bucketId,
            invocation.attemptNumber(),
            invocation.callHash() + bucketId,
            invocation.kind(),
            invocation.hasUniqueId(),
            invocation.response(),
            invocation.signatureHash(),
            invocation.mayReuseId());
  }

  private ApplyResult applyCommand(GroupCommand command) {
    return machine.apply(++logIndex, TERM, GroupCommand.CODEC.encode(command));
  }

  private QueryResult evaluateQuery(Query query) {
    return new QueryEvaluator(machine.getStore(), machine.getState().record())
        .evaluateQueries(List.of(query), ReadLimits.DEFAULT)
        .getFirst();
  }

  private static final class IgnoredEvents implements GroupStateMachine.Listener {
    @Override
    public void onApplied(GroupState state) {}

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}
  }

  /** Returns an admission that follows {@code admitting}, and reports to {@code beforeWait}. */
  Admission createAdmission(EventLoop loop) {
    return new Admission(
        new NettyScheduler(loop), () -> 0, new Admission.GatewayLoad(), new SimpleMeterRegistry()) {
      @Override
      public boolean mustWait(Caller caller) {
        return deferredAction != null;
      }

      @Override
      public void deferRequest(Caller caller, Deferred request) {
        loop.execute(() -> deferredAction.accept(request));
      }

      @Override
      public Permit admitRead(Caller caller, int cost) {
        return admittingReads ? super.admitRead(caller, cost) : null;
      }

      @Override
      public <T> CompletableFuture<T> admitLargeWrite(
          Caller caller, int cost, Supplier<CompletableFuture<T>> write) {
        lastLargeWriteCost = cost;
        return super.admitLargeWrite(caller, cost, write);
      }

      @Override
      public Permit admitWrite(Caller caller, ObjectKey key, int cost) {
        lastAdmittedKey = key;
        return !admitting
            ? null
            : new Permit() {
              private boolean isWaiting;

              @Override
              public void beginWait() {
                if (!isWaiting) {
                  isWaiting = true;
                  beforeWait.run();
                  waitCount.incrementAndGet();
                }
              }

              @Override
              public void release(Throwable cause) {}
            };
      }
    };
  }

  /** Makes every call fail with {@code OVERLOADED} after {@code writeCount} further writes. */
  void shedAfterWrites(int writeCount) {
    afterNextWrite =
        writeCount > 1
            ? () -> shedAfterWrites(writeCount - 1)
            : () -> failure = new RpcException(RpcException.Code.OVERLOADED, "Too many writes");
  }
}
