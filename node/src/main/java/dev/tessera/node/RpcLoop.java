package dev.tessera.node;

import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.MeteredClient;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyRpcClient;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** An event loop with its RPC client and its source of random numbers. */
public record RpcLoop(NettyScheduler scheduler, RpcClient client, RandomGenerator random) {
  public static RpcLoop of(EventLoop eventLoop, ClusterCredentials credentials) {
    return of(new NettyScheduler(eventLoop), credentials);
  }

  public static RpcLoop of(NettyScheduler scheduler, ClusterCredentials credentials) {
    return of(scheduler, new NettyRpcClient(scheduler, credentials));
  }

  static RpcLoop of(NettyScheduler scheduler, RpcClient client) {
    return new RpcLoop(scheduler, client, new SplittableRandom(new SecureRandom().nextLong()));
  }

  /** Returns a loop on a new daemon thread, which lasts as long as the process. */
  public static RpcLoop start(String name, ClusterCredentials credentials) {
    return of(EventLoops.createGroup(name, 1).next(), credentials);
  }

  /** Returns this loop with a client that reports its calls to {@code detector}. */
  public RpcLoop withDetector(HeartbeatDetector detector) {
    return new RpcLoop(scheduler, detector.monitorClient(client), random);
  }

  /** Returns this loop with a client that counts its calls. */
  RpcLoop withMetrics(MeterRegistry metrics) {
    return new RpcLoop(scheduler, new MeteredClient(client, metrics), random);
  }

  /** Like {@link RpcClient#call}, from any thread. */
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return Futures.composeAsync(
        () -> client.call(address, method, request, timeoutMillis), scheduler);
  }

  public CoordinatorAdmin createAdmin(List<String> coordinatorAddresses) {
    return new CoordinatorAdmin(
        scheduler, client, random, coordinatorAddresses, describeOperator());
  }

  /** Names the user behind {@code sudo}, and reads the host name without a DNS lookup. */
  private static String describeOperator() {
    String hostName;
    try {
      hostName = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException e) {
      hostName = "unknown";
    }
    String user = System.getenv().getOrDefault("SUDO_USER", System.getProperty("user.name"));
    return "operator=" + user + "@" + hostName;
  }
}
