package dev.tessera.blob.reference;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.blob.node.Peers;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc.GroupStatuses;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups in two groups, of which the first hands all keys to the second. */
class ReferenceIndexTest implements RpcClient, Scheduler {
  private static final BlobRef BLOB = new BlobRef(1, 0, 0, 1);

  /** The index of each group's leader among its replicas. */
  private int leaderIndex;

  private int ownerId = 1;

  /** Both leaders have lost the blob's row. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void secondReadAvoidsTheLeaderOfAGroupThatTheFirstHasSkipped(int index)
      throws InterruptedException {
    leaderIndex = index;
    Peers peers = new Peers(new NodeRef(1, "self"), this, this, ReferenceIndexTest::createMap);
    ReferenceSource source =
        ReferenceSource.open(new GroupReplicas(peers, BlockedSnapshots.NONE, 0));

    ReferenceSource.Evidence evidence = source.findReferences(List.of(BLOB));

    assertThat(ownerId).isEqualTo(2);
    assertThat(evidence.bucketIdsByBlob()).isEmpty();
    assertThat(evidence.secondReplicaBlobs()).containsExactly(BLOB);
  }

  private static List<NodeRef> listReplicas(int groupId) {
    return IntStream.range(0, 3)
        .mapToObj(index -> new NodeRef(10 * groupId + index, "" + groupId + index))
        .toList();
  }

  private static ClusterMap createMap() {
    List<GroupPlacement> groups =
        Stream.of(1, 2)
            .map(id -> new GroupPlacement(id, listReplicas(id), List.of(), listReplicas(id), 0))
            .toList();
    return new ClusterMap(1, List.of(), groups, List.of(), ReferenceRpc.BACK_REFERENCES_VERSION);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    int groupId = address.charAt(0) - '0';
    boolean isLeader = address.charAt(1) - '0' == leaderIndex;
    List<KeyRange> ranges = groupId == ownerId ? List.of(KeyRange.ALL) : List.of();
    if (request instanceof Empty) {
      List<NodeRef> replicas = listReplicas(groupId);
      NodeRef leader = replicas.get(leaderIndex);
      EpochRecord record =
          new EpochRecord(
              ownerId,
              false,
              1,
              leader,
              ranges.stream().map(range -> new OwnedRange(range, 0)).toList(),
              new WitnessIdentity(leader, 0),
              replicas);
      GroupStatus status =
          new GroupStatus(groupId, record, 0, 0, isLeader, true, replicas, false, 0, 0, 0);
      return completedFuture((R) new GroupStatuses(List.of(status), 0));
    }
    List<ReferenceRpc.Reference> references =
        isLeader || ranges.isEmpty() ? List.of() : List.of(new ReferenceRpc.Reference(BLOB, 7));
    ReferenceRpc.ReferencePage page =
        new ReferenceRpc.ReferencePage(true, ownerId, 1, ranges, references, null);
    if (request instanceof ReferenceRpc.FindRequest) {
      ownerId = 2;
    }
    return completedFuture((R) page);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public long getMillis() {
    return 0;
  }

  @Override
  public Scheduler.Timer schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException("A lookup sets no timer");
  }
}
