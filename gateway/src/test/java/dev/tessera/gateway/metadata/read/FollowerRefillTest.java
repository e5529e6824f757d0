package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One miss a millisecond in a group whose replicas differ in speed. No call is overdue. */
class FollowerRefillTest extends MockGroup {
  private static final int READ_COUNT = 2_000;
  private static final List<NodeRef> REPLICAS =
      IntStream.range(0, 3).mapToObj(index -> new NodeRef(11 + index, "" + index)).toList();

  private final MetadataClient client = createClient(new SimpleMeterRegistry());

  /** By replica, of which the first leads. */
  private final long[] latencyMillis = {2, 2, 2};

  private final boolean[] isBusy = new boolean[3];
  private final int[] refillCounts = new int[3];
  private final long[] busyUntilMillis = new long[3];

  /** The time for which each query occupies a replica. */
  private long serviceMillis;

  private long appliedVersion = Versions.getOpenVersion(1) + 10;
  private long marker;
  private QueryResult storedResult = new QueryResult.Absent();
  private int replicaIndex;
  private int keyCount;
  private int validatedCount;

  @BeforeEach
  void setWireVersion() {
    wireVersion = WireVersions.VERSION_4;
  }

  @Test
  void asksOnlyAFastLeader() {
    readKeys();
    assertThat(refillCounts).containsExactly(READ_COUNT, 0, 0);
  }

  @Test
  void leavesASlowLeaderUntilItRecovers() {
    latencyMillis[0] = 18;
    readKeys();
    assertThat(readKeys()).as("mean latency").isLessThan(4);
    assertThat(refillCounts[0]).isBetween(1, READ_COUNT / 10);
    assertThat(validatedCount)
        .as("a follower that is ahead of the applied version needs no second validation")
        .isEqualTo(refillCounts[1] + refillCounts[2]);

    latencyMillis[0] = 2;
    readKeys();
    readKeys();
    assertThat(refillCounts).containsExactly(READ_COUNT, 0, 0);
  }

  @Test
  void refillsAKeyThatKeepsChangingAtASlowLeader() {
    latencyMillis[0] = 18;
    readKeys();
    for (int count = 0; count < 20; count++) {
      readBusyKey();
    }
    Arrays.fill(refillCounts, 0);
    for (int count = 0; count < 10; count++) {
      readBusyKey();
    }

    assertThat(refillCounts).containsExactly(10, 0, 0);
  }

  @Test
  void leavesASlowLeaderOnlyForAFollowerWithIdleCores() {
    latencyMillis[0] = 18;
    Arrays.fill(isBusy, true);
    readKeys();
    readKeys();
    assertThat(refillCounts[1] + refillCounts[2]).isBetween(1, READ_COUNT / 50 + 1);

    isBusy[2] = false;
    readKeys();
    readKeys();
    assertThat(refillCounts[2]).isGreaterThan(READ_COUNT * 85 / 100);
  }

  @Test
  void avoidsASlowFollowerToo() {
    latencyMillis[0] = 18;
    latencyMillis[2] = 18;
    readKeys();
    readKeys();
    assertThat(refillCounts[1]).isGreaterThan(READ_COUNT * 85 / 100);
  }

  @Test
  void onlyProbesFollowersThatAreAsSlowAsTheLeader() {
    Arrays.fill(latencyMillis, 18);
    readKeys();
    readKeys();
    assertThat(refillCounts[1] + refillCounts[2])
        .as("one in 50 ms")
        .isBetween(1, READ_COUNT / 50 + 1);
  }

  @Test
  void spreadsTwiceTheLoadThatTheLeaderCanServe() {
    serviceMillis = 2;
    readKeys();
    assertThat(readKeys()).as("mean latency").isLessThan(15);
  }

  private void readBusyKey() {
    appliedVersion += 3;
    marker = appliedVersion;
    storedResult = new QueryResult.FoundObject(new byte[] {(byte) marker});
    CompletableFuture<?> result =
        client.readQuery(new Query.GetObject(ObjectKey.of(1, "busy")), Requester.ALWAYS_WAITING);
    scheduler.advanceClock(25);
    assertThat(result).isCompleted();
  }

  /** Returns the mean latency in milliseconds. */
  private double readKeys() {
    Arrays.fill(refillCounts, 0);
    validatedCount = 0;
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int count = 0; count < READ_COUNT; count++) {
      long startMillis = scheduler.getMillis();
      latencies.add(
          client
              .getObject(ObjectKey.of(1, "key" + keyCount++), Requester.ALWAYS_WAITING)
              .thenApply(_ -> scheduler.getMillis() - startMillis));
      scheduler.advanceClock(1);
    }
    scheduler.advanceClock(100);
    assertThat(latencies).allMatch(CompletableFuture::isDone);
    return latencies.stream().mapToLong(CompletableFuture::join).average().orElseThrow();
  }

  @Override
  public EpochRecord getRecord() {
    return new EpochRecord(
        1, false, 1, REPLICAS.getFirst(), RECORD.ranges(), RECORD.witness(), REPLICAS);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (request instanceof ReadRequest) {
      replicaIndex = Integer.parseInt(address);
    }
    return super.call(address, method, request, timeoutMillis);
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    if (request instanceof ReadRequest read) {
      int queryCount = read.queries().size();
      refillCounts[replicaIndex] += queryCount;
      busyUntilMillis[replicaIndex] =
          Math.max(busyUntilMillis[replicaIndex], scheduler.getMillis())
              + serviceMillis * queryCount;
      ReadResponse result =
          new ReadResponse(
              appliedVersion + replicaIndex,
              Collections.nCopies(queryCount, storedResult),
              replicaIndex == 0,
              List.of(),
              isBusy[replicaIndex]);
      scheduler.schedule(
          busyUntilMillis[replicaIndex] - scheduler.getMillis() + latencyMillis[replicaIndex],
          () -> response.complete(result));
    } else {
      int readCount = ((ValidateRequest) request).hashes().length / ValidateRequest.HASHES_PER_READ;
      validatedCount += readCount;
      long[] markers = new long[readCount];
      Arrays.fill(markers, marker);
      scheduler.schedule(
          1,
          () ->
              response.complete(
                  new ValidateResponse(appliedVersion + 2, markers, 0, appliedVersion)));
    }
  }
}
