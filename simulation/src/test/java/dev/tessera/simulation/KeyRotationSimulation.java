package dev.tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EncryptionRpc;
import dev.tessera.protocol.metadata.EncryptionRpc.Cursor;
import dev.tessera.protocol.metadata.EncryptionRpc.KeyPage;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Rotates the master key while objects are replaced, ranges move and leaders change. A wrapped key
 * here is the ETag of its object. Afterwards every gateway must read each object with its own key
 * under the new master key, although it has cached the old row.
 */
public final class KeyRotationSimulation {
  private static final int OLD_KEY_ID = 1;
  private static final int NEW_KEY_ID = 3;
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private int lastEtag;

  private KeyRotationSimulation(long seed) {
    simulator = new Simulator(seed, false);
    cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
  }

  /** Returns the message of the first violation, or null. Its types cross class loaders. */
  public static String findViolation(long seed) {
    try {
      new KeyRotationSimulation(seed).run();
      return null;
    } catch (InvariantViolation violation) {
      return violation.getMessage();
    }
  }

  private void run() {
    cluster.start();
    simulator.runFor(8_000);
    KeySpace.KEYS.forEach(key -> putObject(key, OLD_KEY_ID));
    checkObjects(OLD_KEY_ID);
    Cursor cursor = Cursor.ofKey(ObjectKey.MIN);
    for (int pageCount = 0; !cursor.key().equals(ObjectKey.MAX); pageCount++) {
      if (pageCount == 1_000) {
        throw new AssertionError("The rotation does not pass key=" + cursor.key());
      }
      cursor = rewrapPage(cursor);
    }
    simulator.runFor(5_000);
    checkObjects(NEW_KEY_ID);
  }

  /** Follows {@code KeyRewrapper}, with a fault before each call. */
  private Cursor rewrapPage(Cursor cursor) {
    simulator.runFor(100);
    for (SimulatedGroup group : cluster.getGroups()) {
      for (OwnedRange owned : group.getRecord().ranges()) {
        if (owned.range().contains(cursor.key()) && group.getLeader() != null) {
          return rewrapPage(group, owned.range(), cursor);
        }
      }
    }
    return cursor;
  }

  private Cursor rewrapPage(SimulatedGroup group, KeyRange range, Cursor cursor) {
    StorageNode leader = group.getLeader().getNode();
    injectFault(group, range);
    KeyPage page =
        callNode(
            leader,
            EncryptionRpc.LIST_OUTDATED_KEYS,
            new EncryptionRpc.ListRequest(group.getId(), cursor, range.end(), false, NEW_KEY_ID));
    if (page == null) {
      return cursor;
    }
    injectFault(group, range);
    List<Mutation.RewrapKey> mutations =
        page.keys().stream()
            .map(stored ->
                new Mutation.RewrapKey(
                    stored, new WrappedKey(stored.wrappedKey().bytes(), NEW_KEY_ID)))
            .toList();
    EncryptionRpc.RewrapResult result =
        callNode(
            leader,
            EncryptionRpc.REWRAP_KEYS,
            new EncryptionRpc.RewrapRequest(group.getId(), mutations));
    return result != null && result.appliedCount() == mutations.size() ? page.next() : cursor;
  }

  private void injectFault(SimulatedGroup group, KeyRange range) {
    int choice = simulator.drawInt(0, 9);
    if (choice < 3) {
      putObject(simulator.drawElement(KeySpace.KEYS), NEW_KEY_ID);
    } else if (choice == 3) {
      group.electLeader(simulator.drawElement(group.getVotingReplicas()));
    } else if (choice == 4 && group.getLeader() != null) {
      int destinationId = group.getId() % cluster.getGroups().size() + 1;
      callNode(
          group.getLeader().getNode(),
          MoveRpc.MOVE_RANGE,
          new MoveRpc.MoveRequest(group.getId(), range, destinationId));
    }
  }

  private void putObject(ObjectKey key, int masterKeyId) {
    String etag = "e" + ++lastEtag;
    Encryption encryption =
        new Encryption(new WrappedKey(etag.getBytes(UTF_8), masterKeyId), List.of());
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(0, 0, etag),
            new Content(new byte[0], List.of(), encryption),
            List.of(),
            List.of(),
            null,
            null);
    awaitResult(
        simulator
            .drawElement(cluster.getGateways())
            .sendRequest(client ->
                client.writeMutation(
                    new Mutation.PutObject(key, object, Condition.NONE),
                    new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null))));
  }

  private void checkObjects(int masterKeyId) {
    for (GatewayNode gateway : cluster.getGateways()) {
      for (ObjectKey key : KeySpace.KEYS) {
        Optional<ObjectRecord> object =
            awaitResult(
                gateway.sendRequest(client -> client.getObject(key, Requester.ALWAYS_WAITING)));
        WrappedKey stored = object.orElseThrow().content().findKey();
        if (!stored.equals(
            new WrappedKey(object.get().summary().etag().getBytes(UTF_8), masterKeyId))) {
          simulator.reportViolation(
              Invariant.CORRECT_RESULT,
              "key=%s with etag=%s has the key of etag=%s under masterKeyId=%d"
                  .formatted(
                      key,
                      object.get().summary().etag(),
                      new String(stored.bytes(), UTF_8),
                      stored.masterKeyId()));
        }
      }
    }
    simulator.runFor(1);
  }

  private <Q, R> R callNode(StorageNode node, RpcMethod<Q, R> method, Q request) {
    Scheduler thread = node.getProcess().getServerThread();
    return awaitResult(
        CompletableFuture.completedFuture(node.createClient(thread))
            .thenComposeAsync(
                client -> client.call(node.getAddress(), method, request, 5_000), thread));
  }

  /** Returns null if {@code future} fails. */
  private <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(
        Invariant.LIVENESS, TIMEOUT_MILLIS, () -> future.isDone() ? null : "a call is pending");
    return future.exceptionally(_ -> null).join();
  }
}
