package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Attempts to delete a bucket, as a gateway and the coordinator do. Every attempt is aborted in the
 * end, even after a successful close, so that the bucket can be used again.
 */
final class BucketDeleter {
  private final Simulator simulator;
  private final Cluster cluster;
  private final Clients clients;
  private final ReferenceModel model;
  private final Administrator administrator;
  private int attempt;
  private long adoptionCountAtStart;
  private boolean active;

  BucketDeleter(
      Cluster cluster, Clients clients, ReferenceModel model, Administrator administrator) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.clients = clients;
    this.model = model;
    this.administrator = administrator;
  }

  boolean isActive() {
    return active;
  }

  void startAttempt() {
    if (active) {
      return;
    }
    active = true;
    adoptionCountAtStart = simulator.getPathCount(RarePath.RANGE_ADOPTED);
    CompletableFuture<?>[] deletions =
        KeySpace.DELETABLE_KEYS.stream()
            .filter(_ -> simulator.drawBoolean(0.9))
            .map(
                key -> clients.write(drawGateway(), new Mutation.DeleteObject(key, Condition.NONE)))
            .toArray(CompletableFuture<?>[]::new);
    Futures.onComplete(
        CompletableFuture.allOf(deletions),
        _ -> runBesideMove(this::closeBucket),
        _ -> closeBucket());
  }

  /** Runs {@code step} soon, often while a part of the bucket changes its owner. */
  private void runBesideMove(Runnable step) {
    if (simulator.drawBoolean(0.6)) {
      administrator.moveRange(simulator.drawElement(KeySpace.DELETABLE_KEYS));
    }
    simulator.scheduleWithin(0, 60, step);
  }

  /** Reads each key, and lists from each, so also from beyond the end of the prefix. */
  private void readBucket() {
    ObjectKey prefix = ObjectKey.of(KeySpace.DELETABLE_BUCKET_ID, "a/");
    for (ObjectKey key : KeySpace.DELETABLE_KEYS) {
      clients.getObject(drawGateway(), key);
      clients.listObjects(drawGateway(), new Listing(prefix, key, "/", 1));
    }
  }

  private void closeBucket() {
    int number = ++attempt;
    clients.markBucketUndecided();
    simulator.trace(() -> "closeBucket attempt=" + number);
    CompletableFuture<MutationStatus> closed =
        drawGateway()
            .sendRequest(client -> client.closeBucket(KeySpace.DELETABLE_BUCKET_ID, number));
    if (simulator.drawBoolean(0.25)) {
      // The coordinator aborts the attempt while its closes are still in flight.
      closed.thenAccept(status ->
          simulator.countPathIf(
              status == MutationStatus.ATTEMPT_ABORTED, RarePath.CLOSE_AFTER_REOPEN));
      reopenBucket(number);
      return;
    }
    Futures.onComplete(
        closed,
        status -> {
          simulator.trace(() -> "closeBucket = " + status);
          simulator.countPathIf(
              status == MutationStatus.BUCKET_NOT_EMPTY, RarePath.BUCKET_NOT_EMPTY);
          if (status == MutationStatus.OK) {
            keepBucketClosed();
          } else {
            reopenBucket(number);
          }
        },
        _ -> reopenBucket(number));
  }

  private void keepBucketClosed() {
    simulator.countPath(RarePath.BUCKET_CLOSED);
    clients.markBucketClosed();
    runBesideMove(this::readBucket);
    simulator.scheduleWithin(
        50,
        300,
        () -> {
          if (KeySpace.DELETABLE_KEYS.stream().anyMatch(key -> model.getObject(key) != null)) {
            simulator.reportViolation(Invariant.BUCKET_STATE, "The closed bucket has an object");
          }
          clients.markBucketUndecided();
          runBesideMove(() -> reopenBucket(attempt));
        });
  }

  private void reopenBucket(int number) {
    simulator.trace(() -> "reopenBucket attempt=" + number);
    Futures.onComplete(
        drawGateway()
            .sendRequest(client -> client.reopenBucket(KeySpace.DELETABLE_BUCKET_ID, number)),
        status -> {
          simulator.trace(() -> "reopenBucket = " + status);
          simulator.countPathIf(
              simulator.getPathCount(RarePath.RANGE_ADOPTED) > adoptionCountAtStart,
              RarePath.BUCKET_ATTEMPT_ACROSS_MOVE);
          clients.markBucketOpen();
          readBucket();
          active = false;
        },
        _ -> simulator.scheduleWithin(50, 200, () -> reopenBucket(number)));
  }

  private GatewayNode drawGateway() {
    return simulator.drawElement(cluster.getGateways());
  }
}
