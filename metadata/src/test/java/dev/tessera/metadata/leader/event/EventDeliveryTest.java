package dev.tessera.metadata.leader.event;

import static dev.tessera.metadata.state.TestGroup.createPut;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.garbage.TestLeader;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.leader.term.WebhookClient;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventDeliveryTest {
  private static final long START_MILLIS = 1_000_000;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private record SentRequest(EventMessage message, CompletableFuture<Empty> response) {
    List<String> listEtags() {
      return message.batches().stream()
          .flatMap(batch -> batch.events().stream())
          .map(ObjectEvent::etag)
          .toList();
    }
  }

  private final TestGroup group = new TestGroup();
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final List<SentRequest> requests = new ArrayList<>();
  private Webhook.Limits limits = new Webhook.Limits(2, 2, 100, 72 * HOUR_MILLIS);
  private boolean isRegistered = true;
  private long wallClockMillis = START_MILLIS;
  private ClusterMap map = ClusterMap.EMPTY;
  private EventDelivery delivery;

  @BeforeEach
  void startLeader() {
    group.minWallClockMillis = START_MILLIS;
    group.ordersTimes = true;
    group.enableEvents("hook");
    RpcClient clocks =
        new RpcClient() {
          @Override
          @SuppressWarnings("unchecked") // The leader only reads its replicas' clocks.
          public <Q, R> CompletableFuture<R> call(
              String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
            return completedFuture((R) new ReplicaRpc.ClockReading(wallClockMillis));
          }
        };
    WebhookClient webhooks =
        new WebhookClient() {
          @Override
          public Webhook findWebhook(String name) {
            return isRegistered ? new Webhook(name, "", List.of(), limits) : null;
          }

          @Override
          public CompletableFuture<?> sendMessage(Webhook webhook, EventMessage message) {
            requests.add(new SentRequest(message, new CompletableFuture<>()));
            return requests.getLast().response;
          }
        };
    NodeContext node =
        new NodeContext(
            new NodeRef(1, "node"),
            scheduler,
            clocks,
            Runnable::run,
            Runnable::run,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.DEFAULT,
            () -> map,
            () -> Instant.ofEpochMilli(wallClockMillis),
            new SplittableRandom(1),
            metrics,
            webhooks,
            CompletableFuture::new);
    LeaderTerm term = TestLeader.createTerm(group, node, () -> {});
    term.getWallClock().pollReplicas();
    delivery = new EventDelivery(term);
    delivery.start();
  }

  private void writeObjects(String... etags) {
    group.minWallClockMillis = wallClockMillis;
    group.write(Stream.of(etags).map(etag -> createPut("key", etag)).toArray(Mutation[]::new));
    delivery.deliverEvents();
    scheduler.advanceClock(1_000);
  }

  private void advanceWallClock(long millis) {
    wallClockMillis += millis;
    scheduler.advanceClock(2_000);
  }

  private Outbox.Backlog getBacklog() {
    return group.getState().getOutbox().findBacklog("hook");
  }

  @Test
  void deliversBesideARejectedMessageAndTrimsOnlyUpToIt() {
    writeObjects("1", "2", "3", "4", "5");
    assertThat(requests)
        .map(SentRequest::listEtags)
        .containsExactly(List.of("1", "2"), List.of("3", "4"));

    requests.get(1).response.complete(Empty.INSTANCE);
    requests.get(0).response.completeExceptionally(new IllegalStateException("status=400"));
    scheduler.advanceClock(1_000);

    assertThat(requests.subList(2, requests.size()))
        .map(SentRequest::listEtags)
        .containsExactly(List.of("5"), List.of("1", "2"));
    assertThat(getBacklog().countEvents()).isEqualTo(5);
    assertThat(delivery.describeTasks().getFirst().failure()).isEqualTo("status=400");

    requests.forEach(request -> request.response.complete(Empty.INSTANCE));
    scheduler.advanceClock(1_000);
    assertThat(getBacklog()).isNull();
  }

  @Test
  void dropsTheOldestEventsBeyondTheLimitAndReportsThem() {
    limits = new Webhook.Limits(2, 1, 2, HOUR_MILLIS);
    writeObjects("1", "2", "3");
    requests.getFirst().response.completeExceptionally(new IllegalStateException("status=503"));
    scheduler.advanceClock(1_000);

    assertThat(requests.get(1).message.dropped().events().count()).isEqualTo(1);
    assertThat(requests.get(2).listEtags()).containsExactly("2");
    assertThat(metrics.get("tessera.webhook.dropped.events").counter().count()).isEqualTo(1);
  }

  @Test
  void dropsEventsBeforeTheErasureDeadlineWhileTheReceiverHangs() {
    map =
        new ClusterMap(
            1,
            List.of(),
            List.of(),
            List.of(),
            WireVersions.VERSION_4,
            new ErasureState(24 * HOUR_MILLIS, 0, 0, 0),
            0);
    long retentionMillis = map.getErasure().computeRetentionMillis();
    writeObjects("old");
    advanceWallClock(retentionMillis - 1);
    writeObjects("new");
    assertThat(getBacklog().countEvents()).isEqualTo(2);

    advanceWallClock(2);

    assertThat(retentionMillis).isLessThan(limits.retentionMillis());
    assertThat(getBacklog().countEvents()).isEqualTo(1);
    assertThat(getBacklog().dropped().lastMillis()).isEqualTo(START_MILLIS);
  }

  @Test
  void keepsTheEventsOfAnUnknownWebhookForAnHour() {
    isRegistered = false;
    writeObjects("dropped");
    advanceWallClock(HOUR_MILLIS + 1);
    writeObjects("kept");

    isRegistered = true;
    scheduler.advanceClock(10_000);

    assertThat(requests).flatMap(SentRequest::listEtags).containsExactly("kept");
    assertThat(getBacklog().dropped().count()).isEqualTo(1);
  }
}
