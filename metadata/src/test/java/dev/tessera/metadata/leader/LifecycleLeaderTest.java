package dev.tessera.metadata.leader;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.expiry.VersionExpiry;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's lifecycle scan in virtual time. The leader's own wall clock is 40 days behind. */
class LifecycleLeaderTest implements RpcClient {
  private static final long START_MILLIS = Duration.ofDays(1_000).toMillis();
  private static final long ERROR_MILLIS = Duration.ofDays(40).toMillis();
  private static final List<NodeRef> REPLICAS =
      List.of(new NodeRef(1, "slow"), new NodeRef(2, "second"), new NodeRef(3, "third"));
  private static final LifecycleRule.Filter ALL =
      new LifecycleRule.Filter(null, List.of(), -1, -1, false);

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private final Set<String> downAddresses = new HashSet<>();
  private final List<Long> batchTimes = new ArrayList<>();

  private LeaderTerm term;

  @BeforeEach
  void createTerm() {
    group.setReplicas(REPLICAS);
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    NodeContext node =
        new NodeContext(
            REPLICAS.getFirst(),
            scheduler,
            this,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.DEFAULT,
            () -> new ClusterMap(1, List.of(), List.of(), List.of(), WireVersions.SUPPORTED.max()),
            () -> Instant.ofEpochMilli(readWallClock("slow")),
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    term = new LeaderTerm(1, 1, node, null, group.getMachine());
    term.getWallClock().pollReplicas();
    new VersionExpiry(term, this::writeMutations).start();
  }

  @Test
  void datesNoMarkerByTheSlowClockWhileAResponseIsPending() {
    putVersions(3_000, 1);
    setRule(new LifecycleRule("id", true, ALL, 30, 0, false, 30, 0, 0));

    scheduler.advanceClock(20_000);

    assertThat(batchTimes).as("pages of 100 markers").hasSize(30);
    assertThat(batchTimes).allMatch(millis -> millis >= START_MILLIS);
  }

  @Test
  void addsNoMarkerUntilTwoClocksAgree() {
    downAddresses.add("third");
    putVersions(1, 1);
    setRule(new LifecycleRule("id", true, ALL, 30, 0, false, 30, 0, 0));

    scheduler.advanceClock(20_000);
    assertThat(group.listVersions()).containsExactly("etag");

    downAddresses.clear();
    scheduler.advanceClock(20_000);
    assertThat(group.listVersions()).containsExactly("marker", "etag");
    assertThat(batchTimes).allMatch(millis -> millis >= START_MILLIS);
  }

  @Test
  void continuesTheDateLimitWhileNoTwoClocksAgree() {
    scheduler.advanceClock(5_000);
    downAddresses.add("third");
    scheduler.advanceClock(60_000);

    long nowMillis = readWallClock("second");
    assertThat(term.getWallClock().getMinMillis()).isLessThan(nowMillis - 50_000);
    assertThat(term.getWallClock().getDateLimitMillis()).isBetween(nowMillis - 500, nowMillis);
  }

  @Test
  void continuesTheDateLimitOfTheLogInANewTerm() {
    downAddresses.add("third");
    group.apply(new GroupCommand.Tick(0, START_MILLIS));
    LeaderTerm nextTerm = new LeaderTerm(1, 2, term.getNode(), null, group.getMachine());
    nextTerm.getWallClock().pollReplicas();
    scheduler.advanceClock(60_000);

    assertThat(nextTerm.getWallClock().getDateLimitMillis()).isEqualTo(START_MILLIS + 60_000);
  }

  @Override
  @SuppressWarnings("unchecked") // The leader only reads clocks.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> response = new CompletableFuture<>();
    if (!downAddresses.contains(address)) {
      scheduler.schedule(
          address.equals("third") ? 300 : 1,
          () -> response.complete((R) new ReplicaRpc.ClockReading(readWallClock(address))));
    }
    return response;
  }

  private long readWallClock(String address) {
    return START_MILLIS + scheduler.getMillis() - (address.equals("slow") ? ERROR_MILLIS : 0);
  }

  private CompletableFuture<List<MutationStatus>> writeMutations(List<Mutation> mutations) {
    if (mutations.isEmpty()) {
      return completedFuture(List.of());
    }
    group.minWallClockMillis = term.getWallClock().getMinMillis();
    batchTimes.add(group.minWallClockMillis);
    return completedFuture(group.write(mutations.toArray(Mutation[]::new)));
  }

  private void putVersions(int keyCount, int versionCount) {
    for (int index = 0; index < keyCount * versionCount; index++) {
      group.write(
          new Mutation.PutObject(
              createKey("key" + index % keyCount), createObject("etag"), Condition.NONE));
    }
  }

  private void setRule(LifecycleRule rule) {
    group.changeSettings(settings -> settings.withRules(List.of(rule)));
  }
}
