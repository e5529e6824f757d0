package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.rpc.RpcException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketRegistryTest {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private BucketRegistry first;
  private BucketRegistry second;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    cluster.startCluster(3);
    first = cluster.getRegistry("gateway1");
    second = cluster.getRegistry("gateway2");
  }

  @Test
  void givesNameToExactlyOneCreator() {
    var firstResult = first.createBucket("photos", NO_DEADLINE);
    var secondResult = second.createBucket("photos", NO_DEADLINE);
    Bucket bucket = network.await(firstResult).orElseThrow();
    assertThat(network.await(secondResult)).isEmpty();
    assertThat(first.getCachedBucket("photos")).isEqualTo(bucket);
    assertThat(network.await(second.listBuckets())).containsExactly(bucket);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "0, 0"})
  void doesNotRepeatTheChangesOfAnSdkCall(int firstNumber, int retryNumber) {
    Bucket deleted =
        network
            .await(createAttempt(1, firstNumber).createBucket("photos", NO_DEADLINE))
            .orElseThrow();
    network.await(createAttempt(2, firstNumber).configureBucket(deleted, "cors", "a", NO_DEADLINE));
    network.await(second.configureBucket(deleted, "cors", null, NO_DEADLINE));
    assertThat(
            network.await(
                createAttempt(2, retryNumber).configureBucket(deleted, "cors", "a", NO_DEADLINE)))
        .isPresent();
    assertThat(network.await(second.listBuckets())).containsExactly(deleted);

    Bucket deleting =
        network
            .await(createAttempt(3, firstNumber).startDeletion(deleted, NO_DEADLINE))
            .orElseThrow();
    network.await(first.finishDeletion(deleting, true));
    restartCoordinators();
    assertThat(network.await(createAttempt(1, retryNumber).createBucket("photos", NO_DEADLINE)))
        .contains(deleted);
    assertThat(network.await(second.listBuckets())).isEmpty();

    long deadlineMillis = network.await(second.fetchDeadline());
    assertThat(network.await(createAttempt(3, retryNumber).fetchEarlierResult("photos")))
        .contains(deleting);
    assertThat(network.await(createAttempt(4, retryNumber).fetchEarlierResult("photos"))).isEmpty();
    Bucket recreated = network.await(second.createBucket("photos", deadlineMillis)).orElseThrow();
    assertThat(network.await(createAttempt(3, retryNumber).startDeletion(recreated, NO_DEADLINE)))
        .contains(deleting);
    assertThat(network.await(first.finishDeletion(deleting, true))).isEmpty();
    assertThat(network.await(second.listBuckets())).containsExactly(recreated);
  }

  @Test
  void startsAnAbortedDeletionAgainForItsRetry() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    network.await(
        first.finishDeletion(
            network.await(createAttempt(1, 1).startDeletion(bucket, NO_DEADLINE)).orElseThrow(),
            false));

    Bucket deleting =
        network.await(createAttempt(1, 2).startDeletion(bucket, NO_DEADLINE)).orElseThrow();
    assertThat(network.await(first.finishDeletion(deleting, true))).isEmpty();
  }

  @Test
  void appliesANewCallThatReusesTheIdAndAttemptNumber() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    network.await(createAttempt(1, 1).configureBucket(bucket, "cors", "a", NO_DEADLINE));
    network.await(createAttempt(1, 1).configureBucket(bucket, "cors", "b", NO_DEADLINE));
    assertThat(network.await(second.fetchBucket("photos")).orElseThrow().configuration())
        .containsExactly(new Attribute("cors", "b"));
  }

  @Test
  void doesNotRepeatAnAttemptThatIsSentAgain() {
    BucketCall call = new BucketCall(1, 1, 7);
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    network.await(first.withCall(call).configureBucket(bucket, "cors", "a", NO_DEADLINE));
    network.await(second.configureBucket(bucket, "cors", null, NO_DEADLINE));
    network.await(first.withCall(call).configureBucket(bucket, "cors", "a", NO_DEADLINE));
    assertThat(network.await(second.listBuckets())).containsExactly(bucket);
  }

  @Test
  void repeatsTheResultOfAReusedIdOnlyWhileItsChangeIsInEffect() {
    BucketRegistry retry = first.withCall(new BucketCall(1, 2, 0, true));
    Bucket bucket =
        network.await(createAttempt(1, 1).createBucket("photos", NO_DEADLINE)).orElseThrow();
    assertThat(network.await(retry.createBucket("photos", NO_DEADLINE))).contains(bucket);
    network.await(
        first.finishDeletion(
            network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow(), true));

    assertThatThrownBy(() -> network.await(retry.createBucket("photos", NO_DEADLINE)))
        .matches(failure -> RpcException.hasCode(failure, RpcException.Code.ABORTED));
    assertThat(network.await(second.listBuckets())).isEmpty();
  }

  @Test
  void takesAReusedIdForARepetitionOnlyIfOneOfItsConnectionsIsNew() {
    BucketRegistry onReused = first.withCall(new BucketCall(1, 1, 7, true));
    BucketRegistry onNew = first.withCall(new BucketCall(1, 1, 6, true));
    for (int jobCount = 1; jobCount <= 2; jobCount++) {
      Bucket bucket = network.await(onReused.createBucket("photos", NO_DEADLINE)).orElseThrow();
      network.await(
          first.finishDeletion(
              network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow(), true));
    }

    assertThatThrownBy(() -> network.await(onNew.createBucket("photos", NO_DEADLINE)))
        .matches(failure -> RpcException.hasCode(failure, RpcException.Code.ABORTED));
  }

  private BucketRegistry createAttempt(long callHash, int attemptNumber) {
    return first.withCall(new BucketCall(callHash, attemptNumber, 0));
  }

  private void restartCoordinators() {
    SimulatedCluster.ADDRESSES.forEach(cluster::killNode);
    SimulatedCluster.ADDRESSES.forEach(
        address -> cluster.startNode(cluster.nodes.get(address).ref()));
    network.runFor(30_000);
  }

  @Test
  void keepsTheFormerIdsOfANameUntilTheyExpire() {
    assertThat(network.await(first.recordMissingBucket("photos"))).isEmpty();
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    assertThat(network.await(first.recordMissingBucket("photos"))).contains(bucket);
    network.await(
        first.finishDeletion(
            network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow(), true));
    network.await(second.createBucket("photos", NO_DEADLINE));
    assertThat(second.getFormerIds("photos"))
        .extracting(FormerBucketId::id)
        .containsExactly(FormerBucketId.MISSING_BUCKET_ID, bucket.id());

    SimulatedCluster.ADDRESSES.forEach(
        address -> cluster.clockOffsetsMillis.put(address, 3_600_000L));
    network.runFor(34 * 60_000);
    network.await(second.recordMissingBucket("albums"));
    assertThat(second.getFormerIds("photos")).hasSize(2);

    network.runFor(39 * 60_000);
    assertThat(second.getFormerIds("photos")).isEmpty();
  }

  @Test
  void refusesToRecreateABucketUntilItsFormerIdsExpire() {
    List<Long> ids = recreateBucketAndWait(BucketCommands.MAX_FORMER_ID_COUNT_PER_NAME);
    assertThatThrownBy(() -> network.await(first.createBucket("photos", NO_DEADLINE)))
        .matches(failure -> RpcException.hasCode(failure, RpcException.Code.ABORTED));
    assertThat(second.getFormerIds("photos")).extracting(FormerBucketId::id).isEqualTo(ids);
    assertThat(network.await(first.createBucket("albums", NO_DEADLINE))).isPresent();

    network.runFor(33 * 60_000);
    assertThat(network.await(first.createBucket("photos", NO_DEADLINE))).isPresent();
  }

  @Test
  void refusesToCreateABucketWhileTheClusterHasTooManyFormerIds() {
    ClusterState state = network.await(cluster.admin.fetchState());
    List<FormerBucketId> ids =
        Collections.nCopies(BucketCommands.MAX_FORMER_ID_COUNT, new FormerBucketId(1, 1, 0));
    ClusterState full =
        state.apply(
            new StateDelta(
                state.clusterId(),
                state.version(),
                state.version() + 1,
                List.of(new StateChange.PutFormerIds("albums", ids))));
    Command.CreateBucket command = new Command.CreateBucket("photos", NO_DEADLINE);

    assertThat(BucketCommands.createBucket(state, command, 2, 0)).isNotEqualTo(Edit.NONE);
    assertThatThrownBy(() -> BucketCommands.createBucket(full, command, 2, 0))
        .matches(failure -> RpcException.hasCode(failure, RpcException.Code.ABORTED));
  }

  @Test
  void keepsEveryFormerIdForTheRetentionOfCalls() {
    List<Long> ids = recreateBucketAndWait(9);
    assertThat(second.getFormerIds("photos")).extracting(FormerBucketId::id).containsAll(ids);
  }

  private List<Long> recreateBucketAndWait(int count) {
    List<Long> ids = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
      network.await(
          first.finishDeletion(
              network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow(), true));
      ids.add(bucket.id());
    }
    network.runFor(5 * 60_000);
    return ids;
  }

  @Test
  void givesEveryNewBucketTheMissingIdAfterARecordForAnyName() {
    network.await(first.createBucket("photos", NO_DEADLINE));
    network.await(first.recordMissingBucket(FormerBucketId.ANY_NAME));
    network.await(second.createBucket("albums", NO_DEADLINE));

    assertThat(second.getFormerIds("photos")).isEmpty();
    assertThat(second.getFormerIds("albums"))
        .extracting(FormerBucketId::id)
        .containsExactly(FormerBucketId.MISSING_BUCKET_ID);
  }

  @Test
  void rejectsChangesAfterTheirDeadline() {
    long deadlineMillis = network.await(first.fetchDeadline());
    network.runFor(3_000);
    Bucket bucket = network.await(first.createBucket("photos", deadlineMillis)).orElseThrow();
    network.runFor(3_000);
    for (var change :
        List.of(
            first.createBucket("albums", deadlineMillis),
            first.configureBucket(bucket, "cors", "rules", deadlineMillis),
            first.startDeletion(bucket, deadlineMillis))) {
      assertThatThrownBy(() -> network.await(change))
          .hasMessageContaining("No coordinator leader responded");
    }
    assertThat(network.await(second.listBuckets())).containsExactly(bucket);
  }

  @Test
  void rejectsAChangeThatALaterOneHasOvertaken() {
    long abandonedMillis = network.await(first.fetchDeadline());
    long laterMillis = network.await(second.fetchDeadline());
    Bucket bucket = network.await(second.createBucket("photos", laterMillis)).orElseThrow();
    network.await(second.configureBucket(bucket, "cors", null, laterMillis));

    assertThat(network.await(first.createBucket("photos", abandonedMillis))).isEmpty();
    assertThatThrownBy(() -> network.await(first.startDeletion(bucket, abandonedMillis)))
        .hasMessageContaining("A later change");
    assertThatThrownBy(
            () -> network.await(first.configureBucket(bucket, "cors", "old", abandonedMillis)))
        .hasMessageContaining("A later change");
    assertThat(network.await(first.configureBucket(bucket, "other", "new", abandonedMillis)))
        .isPresent();
  }

  @Test
  void rejectsADeadlineOfAnEarlierLeader() {
    long deadlineMillis = network.await(first.fetchDeadline());
    cluster.killNode(cluster.raft.getLeader().address());

    assertThatThrownBy(() -> network.await(first.createBucket("photos", deadlineMillis)))
        .hasMessageContaining("A later change")
        .matches(failure -> RpcException.hasCode(failure, RpcException.Code.ABORTED));
  }

  @Test
  void abortsDeletionAfterItsDeadlineUnlessAnotherRequestExtendedIt() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    Bucket abandoned = startDeletionAndLetItExpire(bucket);
    assertThat(network.await(second.finishDeletion(abandoned, true)).orElseThrow().deleting())
        .isFalse();

    Bucket extended = startDeletionAndLetItExpire(bucket);
    network.await(second.startDeletion(bucket, network.await(second.fetchDeadline())));
    assertThat(network.await(second.finishDeletion(extended, true))).isEmpty();
  }

  private Bucket startDeletionAndLetItExpire(Bucket bucket) {
    long deadlineMillis = network.await(first.fetchDeadline());
    Bucket deleting = network.await(first.startDeletion(bucket, deadlineMillis)).orElseThrow();
    network.runFor(6_000);
    return deleting;
  }

  @Test
  void spreadsBucketsEvenlyOverGroups() {
    for (int bucketsPerGroup = 1; bucketsPerGroup <= 10; bucketsPerGroup++) {
      for (int index = 0; index < 3; index++) {
        network.await(first.createBucket("bucket-" + bucketsPerGroup + "-" + index, NO_DEADLINE));
      }
      List<Bucket> buckets = network.await(first.listBuckets());
      for (GroupPlacement group : cluster.getStatus().map().groups()) {
        KeyRange range = group.initialRanges().getFirst();
        assertThat(buckets)
            .filteredOn(bucket -> range.contains(ObjectKey.of(bucket.id(), "")))
            .hasSize(bucketsPerGroup);
      }
    }
  }

  @Test
  void retriedCreateDoesNotResurrectDeletedBucketOnNewLeader() {
    network.responseLoss = CoordinatorRpc.EXECUTE::equals;
    var created = first.createBucket("photos", NO_DEADLINE);
    network.runFor(50);
    network.responseLoss = _ -> false;
    Bucket bucket = network.await(second.fetchBucket("photos")).orElseThrow();
    Bucket deleting = network.await(second.startDeletion(bucket, NO_DEADLINE)).orElseThrow();
    assertThat(network.await(second.finishDeletion(deleting, true))).isEmpty();
    cluster.killNode(cluster.raft.getLeader().address());

    assertThat(created).isNotDone();
    assertThat(network.await(created)).contains(bucket);
    assertThat(network.await(first.fetchBucket("photos"))).isEmpty();
  }

  @Test
  void remembersCommandResultsWithoutConfigurationDocuments() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();

    Bucket configured =
        network.await(first.configureBucket(bucket, "cors", "rules", NO_DEADLINE)).orElseThrow();
    Bucket deleting = network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow();
    Bucket repeated = network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow();

    assertThat(List.of(configured, deleting, repeated))
        .allMatch(result -> result.configuration().isEmpty());
    assertThat(first.getCachedBucket("photos").configuration()).hasSize(1);
  }

  @Test
  void decidesEachDeletionAttemptOnce() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    Bucket attempt = network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow();
    assertThat(network.await(second.startDeletion(bucket, NO_DEADLINE))).contains(attempt);
    assertThat(network.await(second.finishDeletion(attempt, false)).orElseThrow().deleting())
        .isFalse();
    Bucket nextAttempt = network.await(second.startDeletion(bucket, NO_DEADLINE)).orElseThrow();

    assertThat(nextAttempt.deletionAttempt()).isEqualTo(2);
    assertThat(network.await(first.finishDeletion(attempt, true))).contains(nextAttempt);
  }

  @Test
  void ignoresCommandsForEarlierBucketOfSameName() {
    Bucket old = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    network.await(
        first.finishDeletion(
            network.await(first.startDeletion(old, NO_DEADLINE)).orElseThrow(), true));
    Bucket current = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();

    assertThat(network.await(second.configureBucket(old, "cors", "rules", NO_DEADLINE))).isEmpty();
    assertThat(network.await(second.startDeletion(old, NO_DEADLINE))).isEmpty();
    assertThat(network.await(second.fetchBucket("photos"))).contains(current);
  }

  @Test
  void distributesConfigurationAndLimitsItsSize() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    network.await(first.configureBucket(bucket, "cors", "rules", NO_DEADLINE));
    String oversized = "x".repeat(BucketCommands.MAX_TOTAL_CONFIGURATION_CHARS);
    assertThatThrownBy(
            () -> network.await(first.configureBucket(bucket, "cors", oversized, NO_DEADLINE)))
        .hasMessageContaining("the limit is");
    network.runFor(1_100);
    assertThat(second.getCachedBucket("photos").configuration())
        .containsExactly(new Attribute("cors", "rules"));
    assertThat(
            network
                .await(second.configureBucket(bucket, "cors", null, NO_DEADLINE))
                .orElseThrow()
                .configuration())
        .isEmpty();
  }

  @Test
  void catchesUpFromBeyondHistory() {
    Bucket deleted = network.await(second.createBucket("deleted", NO_DEADLINE)).orElseThrow();
    network.partition = (address, _) -> address.equals("gateway2");
    network.await(
        first.finishDeletion(
            network.await(first.startDeletion(deleted, NO_DEADLINE)).orElseThrow(), true));
    for (int index = 0; index < CoordinatorStateMachine.MAX_HISTORY_LENGTH; index++) {
      network.await(first.createBucket("bucket" + index, NO_DEADLINE));
    }
    network.partition = (_, _) -> false;
    assertThat(network.await(second.listBuckets())).isEqualTo(network.await(first.listBuckets()));
    assertThat(second.getCachedBucket("deleted")).isNull();
  }

  @Test
  void keepsCachedBucketsButFetchesNothingWithoutMajority() {
    Bucket bucket = network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    network.runFor(1_100);
    SimulatedCluster.ADDRESSES.stream()
        .filter(address -> !address.equals(cluster.raft.getLeader().address()))
        .forEach(cluster::killNode);

    assertThatThrownBy(() -> network.await(second.fetchBucket("other")))
        .hasMessageContaining("No coordinator leader");
    assertThat(second.getCachedBucket("photos")).isEqualTo(bucket);
  }
}
