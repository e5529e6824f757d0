package dev.tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.VersionClient;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Sends requests to gateways, and passes each outcome to the checkers. */
final class Clients {
  private static final long FAILOVER_LIMIT_MILLIS = 5_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final ReadChecker reads;
  private final WriteChecker writes;
  private final DateChecker dates;

  /** The invariant that a slow or failed request violates, or null while faults permit one. */
  private Invariant availabilityInvariant;

  // The times since which the deletable bucket is certainly open or closed. At most one is set.
  private long bucketOpenTime;
  private long bucketClosedTime = Long.MAX_VALUE;

  /** A closed connection whose request is still in the network. */
  private record DelayedRequest(SimulatedConnection connection, long disconnectTime) {}

  private final Map<SimulatedProcess, DelayedRequest> delayedRequests = new HashMap<>();

  Clients(Cluster cluster, ReadChecker reads, WriteChecker writes) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.reads = reads;
    this.writes = writes;
    this.dates = new DateChecker(cluster);
  }

  void requireAvailability(Invariant invariant) {
    availabilityInvariant = invariant;
  }

  void markBucketUndecided() {
    bucketOpenTime = Long.MAX_VALUE;
    bucketClosedTime = Long.MAX_VALUE;
  }

  void markBucketOpen() {
    bucketOpenTime = simulator.nextSequence();
  }

  void markBucketClosed() {
    bucketClosedTime = simulator.nextSequence();
  }

  CompletableFuture<MutationStatus> write(GatewayNode gateway, Mutation mutation) {
    return write(gateway, mutation, /* mayDisconnect= */ availabilityInvariant == null);
  }

  CompletableFuture<MutationStatus> write(
      GatewayNode gateway, Mutation mutation, boolean mayDisconnect) {
    writes.recordRequest(mutation);
    return sendWrite(
        gateway,
        mutation,
        selectConnection(gateway.getProcess(), mutation, mayDisconnect),
        mayDisconnect);
  }

  /** Disconnects the client of {@code mutation} now. The result delivers its request. */
  Runnable delayAbandonedWrite(GatewayNode gateway, Mutation mutation) {
    SimulatedProcess process = gateway.getProcess();
    SimulatedConnection connection = new SimulatedConnection(simulator, process.getServerThread());
    connection.disconnectBeforeDelivery();
    long disconnectTime = simulator.nextSequence();
    return () -> {
      if (process.isAlive() && availabilityInvariant == null) {
        writes.recordRequest(mutation);
        writes.recordDisconnect(mutation, disconnectTime, /* isHidden= */ false);
        sendWrite(gateway, mutation, connection, /* mayDisconnect= */ false);
      }
    };
  }

  private CompletableFuture<MutationStatus> sendWrite(
      GatewayNode gateway,
      Mutation mutation,
      SimulatedConnection connection,
      boolean mayDisconnect) {
    long callHash = simulator.nextSequence();
    WriteRequest.Invocation invocation =
        // With erasure, the rows of calls expire before a retry would.
        simulator.drawBoolean(0.3) && !cluster.hasErasure() ? createAttempt(callHash, 1) : null;
    connection.deliverRequest();
    CompletableFuture<MutationStatus> status =
        sendRequest(
            gateway,
            mutation.key(),
            mutation,
            client -> {
              connection.readRequest();
              return client
                  .writeMutation(
                      mutation, new WriteSource(client.createDeadline(), connection, invocation))
                  .thenApply(MutationResult::status);
            },
            (startTime, result) -> writes.checkAcknowledgement(startTime, mutation, result));
    // The other clients wait as long as the gateway does, which exercises the deadlines.
    if (mayDisconnect && simulator.drawBoolean(0.3)) {
      simulator.scheduleWithin(
          1,
          simulator.drawBoolean(0.5) ? 20 : 500,
          () -> {
            if (!status.isDone()) {
              connection.disconnect();
              writes.recordDisconnect(
                  mutation, simulator.nextSequence(), connection.hidesDisconnect());
            }
          });
    }
    Futures.onComplete(
        status,
        result -> {
          if (invocation != null && result == MutationStatus.OK) {
            simulator.scheduleWithin(
                1, 2_000, () -> sendRetry(mutation, createRetry(mutation, callHash)));
          }
        },
        _ -> writes.recordFailure(mutation));
    return status;
  }

  /** Repeats a write whose response was lost. The {@link WriteChecker} sees its result. */
  private void sendRetry(Mutation mutation, WriteRequest.Invocation invocation) {
    writes.recordRetry(mutation);
    simulator
        .drawElement(cluster.getGateways())
        .sendRequest(client ->
            client.writeMutation(
                mutation,
                new WriteSource(
                    client.createDeadline(), ClientConnection.ALWAYS_OPEN, invocation)));
  }

  /**
   * Every other retry is of an SDK that does not count its attempts. Some deletions are of one that
   * reuses its IDs, or whose IDs are unverified.
   */
  private static WriteRequest.Invocation createRetry(Mutation mutation, long callHash) {
    if (mutation instanceof Mutation.DeleteObject && callHash % 4 == 0) {
      return new WriteRequest.Invocation(
          callHash, 2, callHash, WriteRequest.Invocation.Kind.WRITE, false, null, 0, true);
    } else if (mutation instanceof Mutation.DeleteObject && callHash % 4 == 1) {
      return new WriteRequest.Invocation(
          callHash, 0, callHash, WriteRequest.Invocation.Kind.WRITE, true, null, 0, true);
    }
    return callHash % 2 == 0
        ? createAttempt(callHash, 2)
        : new WriteRequest.Invocation(
            callHash, 0, callHash, WriteRequest.Invocation.Kind.WRITE, true, null, 0);
  }

  private static WriteRequest.Invocation createAttempt(long callHash, int attemptNumber) {
    return new WriteRequest.Invocation(
        callHash, attemptNumber, callHash, WriteRequest.Invocation.Kind.WRITE);
  }

  /** Sometimes takes {@code mutation} for a request whose client disconnected a while ago. */
  private SimulatedConnection selectConnection(
      SimulatedProcess gateway, Mutation mutation, boolean mayDisconnect) {
    if (mayDisconnect && simulator.drawBoolean(0.05)) {
      SimulatedConnection closed = new SimulatedConnection(simulator, gateway.getServerThread());
      closed.disconnectBeforeDelivery();
      DelayedRequest previous =
          delayedRequests.put(gateway, new DelayedRequest(closed, simulator.nextSequence()));
      if (previous != null) {
        writes.recordDisconnect(mutation, previous.disconnectTime(), /* isHidden= */ false);
        return previous.connection();
      }
    }
    return new SimulatedConnection(simulator, gateway.getServerThread());
  }

  CompletableFuture<Optional<ObjectRecord>> getObject(GatewayNode gateway, ObjectKey key) {
    AtomicLong limitMillis = new AtomicLong();
    return sendRead(
        gateway,
        key,
        key,
        client -> {
          limitMillis.set(client.getDateLimits().getLimitMillis(key));
          return client.getObject(key, Requester.ALWAYS_WAITING);
        },
        (startTime, object) -> {
          reads.checkObject(startTime, key, object);
          object
              .filter(ObjectRecord::isCurrentObject)
              .ifPresent(found -> dates.checkObject(startTime, key, found, limitMillis.get()));
        });
  }

  void getVersion(GatewayNode gateway, ObjectKey key, VersionId id) {
    sendRead(
        gateway,
        key,
        id,
        client -> new VersionClient(client).getVersion(key, id, Requester.ALWAYS_WAITING),
        (startTime, version) -> reads.checkVersion(startTime, key, id, version));
  }

  void listVersions(GatewayNode gateway, ObjectKey prefix) {
    sendRead(
        gateway,
        prefix,
        prefix,
        client ->
            new VersionClient(client)
                .listVersions(
                    prefix, prefix, null, "", Integer.MAX_VALUE, Requester.ALWAYS_WAITING),
        (startTime, entries) -> reads.checkVersions(startTime, prefix, entries));
  }

  void getUpload(GatewayNode gateway, ObjectKey key, String uploadId) {
    sendRead(
        gateway,
        key,
        uploadId,
        client -> client.getUpload(key, uploadId, true),
        (startTime, upload) -> reads.checkUpload(startTime, key, uploadId, upload));
  }

  void listUploads(GatewayNode gateway, ObjectKey prefix, int maxEntries) {
    sendRead(
        gateway,
        prefix,
        prefix,
        client -> client.listUploads(prefix, prefix, "", maxEntries, Requester.ALWAYS_WAITING),
        (startTime, uploads) -> reads.checkUploads(startTime, prefix, maxEntries, uploads));
  }

  /** Lists all pages from the start of {@code listing}, each through a random gateway. */
  void listObjects(GatewayNode gateway, Listing listing) {
    long adoptionCount = simulator.getPathCount(RarePath.RANGE_ADOPTED);
    sendRead(
        gateway,
        listing.prefix(),
        listing,
        client ->
            client.listObjects(
                listing.prefix(),
                listing.start(),
                listing.delimiter().getBytes(UTF_8),
                listing.maxEntries(),
                Requester.ALWAYS_WAITING),
        (startTime, page) -> {
          reads.checkPage(startTime, listing, page);
          if (page.entries().size() > 1) {
            simulator.countPathIf(
                findOwnerId(listing, page.entries().getFirst())
                    != findOwnerId(listing, page.entries().getLast()),
                RarePath.LIST_ACROSS_GROUPS);
          }
          if (page.next() != null) {
            simulator.countPathIf(
                simulator.getPathCount(RarePath.RANGE_ADOPTED) > adoptionCount,
                RarePath.LIST_CONTINUED_AFTER_MOVE);
            listObjects(
                simulator.drawElement(cluster.getGateways()),
                new Listing(
                    listing.prefix(), page.next(), listing.delimiter(), listing.maxEntries()));
          }
        });
  }

  private int findOwnerId(Listing listing, ObjectPage.Entry entry) {
    return cluster.findOwnerId(ObjectKey.of(listing.prefix().getBucketId(), entry.name()));
  }

  private <T> CompletableFuture<T> sendRead(
      GatewayNode gateway,
      ObjectKey key,
      Object description,
      Function<MetadataClient, CompletableFuture<T>> operation,
      BiConsumer<Long, T> checkResult) {
    return sendRequest(
        gateway,
        key,
        description,
        operation,
        (startTime, result) -> {
          if (reads.isChecked(startTime)) {
            simulator.countPath(RarePath.READ_CHECKED);
            checkResult.accept(startTime, result);
          }
        });
  }

  private <T> CompletableFuture<T> sendRequest(
      GatewayNode gateway,
      ObjectKey key,
      Object description,
      Function<MetadataClient, CompletableFuture<T>> operation,
      BiConsumer<Long, T> checkResult) {
    long startTime = simulator.nextSequence();
    long startMillis = simulator.getMillis();
    Invariant availability = availabilityInvariant;
    boolean deletable = key.getBucketId() == KeySpace.DELETABLE_BUCKET_ID;
    simulator.trace(() -> "client -> " + gateway + " #" + startTime + " " + description);
    CompletableFuture<T> response = gateway.sendRequest(operation);
    Futures.onComplete(
        response,
        result -> {
          simulator.trace(() -> "client #" + startTime + " = " + result);
          checkResult.accept(startTime, result);
          long latencyMillis = simulator.getMillis() - startMillis;
          if (availability != null && latencyMillis > FAILOVER_LIMIT_MILLIS) {
            simulator.reportViolation(
                availability, description + " took latencyMillis=" + latencyMillis);
          }
          if (deletable
              && bucketClosedTime < startTime
              && result != MutationStatus.OVERTAKEN
              && !(description instanceof Mutation.AbortUpload)) {
            simulator.reportViolation(
                Invariant.BUCKET_STATE, "A closed bucket returned " + description);
          }
        },
        failure -> {
          simulator.trace(() -> "client #" + startTime + " = " + failure);
          if (failure instanceof BucketClosedException) {
            if (!deletable || bucketOpenTime < startTime) {
              simulator.reportViolation(
                  Invariant.BUCKET_STATE, "An open bucket rejected " + description);
            }
          } else if (!(failure instanceof RpcException)) {
            simulator.reportException(failure);
          } else if (availability != null) {
            simulator.reportViolation(availability, description + " got failure=" + failure);
          }
        });
    return response;
  }
}
