package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.BucketSettingsClient;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.tenant.ChangeReader;
import dev.tessera.gateway.metadata.tenant.UsageReader;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Enables tenants in the permanent bucket during the faults. Its devices then apply changes, wait
 * for them and read usage, beside writes and purges.
 */
final class TenantClients {
  private static final int COUNTING_TIMEOUT_MILLIS = 30_000;
  private static final int NOTIFICATION_LIMIT_MILLIS = 1_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final Workload workload;
  private final Clients clients;
  private final TenantChecker checker;
  private final List<Device> devices = new ArrayList<>();
  private boolean isEnabled;
  private boolean isCounted;
  private boolean stopped;

  /** A client that applies the pages of one prefix, one request at a time. */
  private static final class Device {
    final ObjectKey tenant;
    final ObjectKey prefix;
    final NavigableMap<ObjectKey, String> etags = new TreeMap<>();
    ChangePosition position = ChangePosition.EMPTY;

    /** The purges from before the request that returned {@link #position}. */
    int purgeCount;

    CompletableFuture<?> request = completedFuture(true);

    Device(ObjectKey tenant, ObjectKey prefix) {
      this.tenant = tenant;
      this.prefix = prefix;
    }
  }

  TenantClients(Cluster cluster, Workload workload, Clients clients, ReferenceModel model) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.workload = workload;
    this.clients = clients;
    this.checker = new TenantChecker(simulator, model);
    TenantChecker.TENANTS.forEach(
        tenant -> devices.addAll(List.of(new Device(tenant, tenant), new Device(tenant, tenant))));
    devices.add(
        new Device(
            TenantChecker.TENANTS.getFirst(), ObjectKey.of(KeySpace.PERMANENT_BUCKET_ID, "a/b")));
  }

  /** Call it before the first write. */
  void start() {
    cluster.getGroups().forEach(group -> group.addObserver(checker));
    simulator.scheduleWithin(0, 2_500, this::enableTenants);
    sendRequests();
  }

  void stop() {
    stopped = true;
  }

  /** After the faults, every tenant is counted, and a waiting device learns of a write in time. */
  void checkService() {
    simulator.runUntil(
        Invariant.LIVENESS,
        COUNTING_TIMEOUT_MILLIS,
        () -> {
          sendRequest(
              client ->
                  new UsageReader(client, Requester.ALWAYS_WAITING)
                      .isCounted(KeySpace.PERMANENT_BUCKET_ID),
              result -> isCounted = result);
          return isCounted ? null : "the tenants are not counted";
        });
    for (Device device : devices) {
      simulator.runUntil(
          Invariant.LIVENESS,
          COUNTING_TIMEOUT_MILLIS,
          () -> device.request.isDone() ? null : "a request for changes is pending");
      readUsage(device.tenant);
      readChanges(device, 1_000, 0);
    }
    simulator.runFor(NOTIFICATION_LIMIT_MILLIS);
    Device device = devices.getFirst();
    if (!device.etags.isEmpty()) {
      readChanges(device, 1_000, 10 * NOTIFICATION_LIMIT_MILLIS);
      simulator.runFor(simulator.drawInt(0, NOTIFICATION_LIMIT_MILLIS));
      CompletableFuture<MutationStatus> deletion =
          clients.write(
              simulator.drawElement(cluster.getGateways()),
              new Mutation.DeleteObject(device.etags.firstKey(), Condition.NONE),
              /* mayDisconnect= */ false);
      simulator.runUntil(
          Invariant.LIVENESS,
          COUNTING_TIMEOUT_MILLIS,
          () -> deletion.isDone() ? null : "a deletion is pending");
      simulator.runUntil(
          Invariant.TENANT_CHANGES,
          NOTIFICATION_LIMIT_MILLIS,
          () -> device.request.isDone() ? null : "a waiting device has not learned of a deletion");
    }
  }

  private void enableTenants() {
    if (isEnabled) {
      return;
    }
    workload.sendWriteBurst();
    sendRequest(
            client -> {
              WriteSource source =
                  new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null);
              return new BucketSettingsClient(client)
                  .changeSettings(
                      KeySpace.PERMANENT_BUCKET_ID,
                      current -> current.withTenants(TenantChecker.SETTINGS),
                      mutation -> client.writeMutation(mutation, source));
            },
            _ -> isEnabled = true)
        .whenComplete((_, _) -> simulator.scheduleWithin(10, 100, this::enableTenants));
  }

  private void sendRequests() {
    if (stopped) {
      return;
    }
    Device device = simulator.drawElement(devices);
    int choice = simulator.drawInt(0, 19);
    if (choice == 0) {
      sendRequest(
          client ->
              client.writeMutation(
                  new Mutation.PurgeTenant(device.tenant, Long.MAX_VALUE),
                  WriteSource.withoutClient(client.createDeadline())),
          _ -> {});
    } else if (choice < 4) {
      writeAndRead(device);
    } else if (choice < 8) {
      readUsage(device.tenant);
      checkQuota(device);
    } else {
      readChanges(device, simulator.drawInt(1, 4), choice < 10 ? 1_000 : 0);
    }
    simulator.scheduleWithin(0, 50, this::sendRequests);
  }

  private void writeAndRead(Device device) {
    Mutation.PutObject put =
        (Mutation.PutObject) workload.createPut(drawKey(device), Condition.NONE);
    clients
        .write(simulator.drawElement(cluster.getGateways()), put)
        .thenAccept(status -> {
          simulator.countPathIf(status == MutationStatus.QUOTA_EXCEEDED, RarePath.QUOTA_EXCEEDED);
          if (status == MutationStatus.OK) {
            checker.recordAcknowledgement(put);
            readChanges(device, 1_000, 0);
            readUsage(device.tenant);
          }
        });
  }

  private ObjectKey drawKey(Device device) {
    return simulator.drawElement(
        KeySpace.KEYS.stream().filter(KeyRange.ofPrefix(device.prefix)::contains).toList());
  }

  /** The early check may pass any write, but must refuse none that fits. */
  private void checkQuota(Device device) {
    int minIndex = checker.getHistory(device.tenant).knownIndex;
    Query.CheckQuota query =
        new Query.CheckQuota(
            drawKey(device), null, 1, simulator.drawInt(1, (int) TenantChecker.QUOTA_BYTES));
    sendRequest(
        client -> client.readQuery(query, Requester.ALWAYS_WAITING),
        result -> {
          if (result instanceof QueryResult.QuotaCheck check && check.isExceeded()) {
            checker.checkRead(
                device.tenant,
                minIndex,
                state ->
                    TenantChecker.justifiesRefusal(
                        state, query.key(), query.byteCount(), checker.mayHaveVersions),
                Invariant.TENANT_QUOTA,
                query);
          }
        });
  }

  private void readUsage(ObjectKey tenant) {
    int minIndex = checker.getHistory(tenant).knownIndex;
    sendRequest(
        client -> new UsageReader(client, Requester.ALWAYS_WAITING).readUsage(tenant),
        result ->
            result.ifPresent(found ->
                checker.checkRead(
                    tenant,
                    minIndex,
                    state -> state.usage().equals(found.usage()),
                    Invariant.TENANT_USAGE,
                    found)));
  }

  private void readChanges(Device device, int maxEntries, int waitMillis) {
    if (!device.request.isDone()) {
      return;
    }
    TenantChecker.History history = checker.getHistory(device.tenant);
    int minIndex = history.knownIndex;
    int purgeCount = history.purgeCount;
    Query.ListChanges query =
        new Query.ListChanges(device.tenant, device.prefix, device.position, maxEntries);
    device.request =
        sendRequest(
            client -> {
              ChangeRequest request = new ChangeRequest(client, simulator.getMillis() + waitMillis);
              new ChangeReader(client.getPrefixWatcher(), query, request).start();
              return request.response;
            },
            result -> {
              if (result instanceof QueryResult.ChangePage page) {
                device.purgeCount = purgeCount;
                applyPage(device, page, minIndex);
              } else if (result instanceof QueryResult.ChangesExpired) {
                simulator.countPath(RarePath.CHANGES_EXPIRED);
                if (history.purgeCount == device.purgeCount) {
                  simulator.reportViolation(
                      Invariant.TENANT_CHANGES, query + " has expired without a purge");
                }
                device.etags.clear();
                device.position = ChangePosition.EMPTY;
              }
            });
  }

  private void applyPage(Device device, QueryResult.ChangePage page, int minIndex) {
    page.changes()
        .forEach(change ->
            device.etags.compute(
                change.getKey(device.tenant),
                (_, _) -> change.isDeleted() ? null : change.summary().etag()));
    device.position = page.next();
    if (!page.isTruncated()) {
      checker.checkRead(
          device.tenant,
          minIndex,
          state ->
              state
                  .etags()
                  .subMap(device.prefix, device.prefix.getPrefixEnd())
                  .equals(device.etags),
          Invariant.TENANT_CHANGES,
          device.etags);
    }
  }

  private <T> CompletableFuture<?> sendRequest(
      Function<MetadataClient, CompletableFuture<T>> operation, Consumer<T> onResult) {
    return simulator
        .drawElement(cluster.getGateways())
        .sendRequest(operation)
        .thenAccept(onResult)
        .exceptionally(failure -> {
          if (!(Futures.unwrap(failure) instanceof RpcException)) {
            simulator.reportException(failure);
          }
          return null;
        });
  }

  /** What the gateway's operation does, without HTTP. */
  private final class ChangeRequest implements ChangeReader.Client {
    final CompletableFuture<QueryResult> response = new CompletableFuture<>();
    private final MetadataClient client;
    private final long deadlineMillis;

    ChangeRequest(MetadataClient client, long deadlineMillis) {
      this.client = client;
      this.deadlineMillis = deadlineMillis;
    }

    @Override
    public void startRead(Query query, Consumer<QueryResult> onResult) {
      Futures.onComplete(
          client.readQuery(query, Requester.ALWAYS_WAITING),
          onResult,
          response::completeExceptionally);
    }

    @Override
    public boolean wantsToWait() {
      return simulator.getMillis() < deadlineMillis;
    }

    @Override
    public void onWaitStarted() {
      simulator.countPath(RarePath.CHANGES_AWAITED);
    }

    @Override
    public boolean onWaitEnded() {
      return true;
    }

    @Override
    public void onFinished(QueryResult result) {
      response.complete(result);
    }
  }
}
