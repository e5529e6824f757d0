package dev.tessera.simulation;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Carries encoded messages between nodes, and loses, duplicates, delays and reorders them. */
final class SimulatedNetwork {
  private static final int MAX_NODE_COUNT = 140;
  private static final int RETAINED_REQUESTS_PER_METHOD = 4;

  /** Sees each request as its handler starts. */
  interface Observer {
    /** Returns a receiver of the handler's response, or of null if the handler fails. */
    Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> method, Object request);
  }

  /** Its sequence number makes two holds of one client differ. */
  private record Hold(
      long sequence, Node client, List<RpcMethod<?, ?>> methods, List<Runnable> responses) {}

  private record CallDelay(List<RpcMethod<?, ?>> methods, IntSupplier millis) {}

  private final Simulator simulator;
  private final Observer observer;
  private final Map<String, Node> nodesByAddress = new HashMap<>();
  private final int[][] partitionCounts = new int[MAX_NODE_COUNT][MAX_NODE_COUNT];
  private final Map<Node, Map<Integer, Deque<Runnable>>> retainedRequests = new HashMap<>();
  private final List<Integer> silentMethodIds = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private final Map<Node, CallDelay> callDelays = new HashMap<>();
  private double faultProbability;
  private PacketCounter packets;
  private List<RpcMethod<?, ?>> slowMethods = List.of();

  SimulatedNetwork(Simulator simulator, Observer observer) {
    this.simulator = simulator;
    this.observer = observer;
  }

  /** Returns the index of the added node. */
  int addNode(Node node) {
    nodesByAddress.put(node.getAddress(), node);
    retainedRequests.put(node, new TreeMap<>());
    return nodesByAddress.size() - 1;
  }

  /** Lets {@code counter} carry all messages, without faults. */
  void setPacketCounter(PacketCounter counter) {
    packets = counter;
  }

  /** Sets the probability of each of loss, duplication and a long delay. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /**
   * Delays half of the messages of {@code methods}, which widens the protocol steps that use them.
   */
  void setSlowMethods(List<RpcMethod<?, ?>> methods) {
    slowMethods = methods;
  }

  /** Delays each call of {@code methods}, and its response, as saturated queues do. */
  void setCallDelay(Node client, List<RpcMethod<?, ?>> methods, IntSupplier delayMillis) {
    callDelays.put(client, new CallDelay(methods, delayMillis));
  }

  /** Drops what {@code sender} sends to {@code receiver}, until the returned action runs. */
  Runnable blockLink(Node sender, Node receiver) {
    simulator.countPathIf(
        sender instanceof StorageNode && receiver instanceof StorageNode, RarePath.REPLICA_DELAYED);
    partitionCounts[sender.getIndex()][receiver.getIndex()]++;
    return () -> partitionCounts[sender.getIndex()][receiver.getIndex()]--;
  }

  /** Drops every response of {@code method}, until the returned action runs. */
  Runnable dropResponses(RpcMethod<?, ?> method) {
    silentMethodIds.add(method.id());
    return () -> silentMethodIds.remove(Integer.valueOf(method.id()));
  }

  /** Holds the responses of {@code methods} to {@code client}, until the returned action runs. */
  Runnable holdResponses(Node client, List<RpcMethod<?, ?>> methods) {
    Hold hold = new Hold(simulator.nextSequence(), client, methods, new ArrayList<>());
    holds.add(hold);
    return () -> {
      holds.remove(hold);
      hold.responses().forEach(Runnable::run);
    };
  }

  boolean canSend(Node sender, Node receiver) {
    return sender.equals(receiver) || partitionCounts[sender.getIndex()][receiver.getIndex()] == 0;
  }

  /** Delivers copies of the last requests of each method, whichever process has the address now. */
  void redeliverRequests(Node server) {
    retainedRequests
        .get(server)
        .values()
        .forEach(
            requests -> requests.forEach(delivery -> simulator.scheduleWithin(0, 2, delivery)));
  }

  RpcClient createClient(Node client, Scheduler scheduler) {
    return new RpcClient() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
        return new Call<>(client, scheduler, nodesByAddress.get(address), method, request)
            .start(timeoutMillis);
      }
    };
  }

  private void sendMessage(Node sender, Node receiver, boolean slow, Runnable delivery) {
    if (!canSend(sender, receiver) || simulator.drawBoolean(faultProbability)) {
      return;
    }
    for (int copyCount = simulator.drawBoolean(faultProbability) ? 2 : 1;
        copyCount > 0;
        copyCount--) {
      int maxDelayMicros = 2_000;
      if (simulator.drawBoolean(faultProbability)) {
        maxDelayMicros = 10_000 << simulator.drawInt(0, 10);
      } else if (slow && simulator.drawBoolean(0.5)) {
        maxDelayMicros = 20_000 << simulator.drawInt(0, 3);
      }
      simulator.scheduleMicros(simulator.drawInt(50, maxDelayMicros), delivery);
    }
  }

  private final class Call<Q, R> {
    private final Node client;
    private final Scheduler scheduler;
    private final Node server;
    private final RpcMethod<Q, R> method;
    private final byte[] encodedRequest;
    private final boolean slow;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private long window;

    Call(Node client, Scheduler scheduler, Node server, RpcMethod<Q, R> method, Q request) {
      this.client = client;
      this.scheduler = scheduler;
      this.server = server;
      this.method = method;
      this.slow = slowMethods.stream().anyMatch(other -> other.id() == method.id());
      this.encodedRequest = method.requestCodec().encode(request);
    }

    CompletableFuture<R> start(long timeoutMillis) {
      simulator.updateDigest(encodedRequest);
      scheduler.schedule(timeoutMillis, this::failWithTimeout);
      if (packets == null) {
        runAfterCallDelay(() -> sendMessage(client, server, slow, this::deliverRequest));
      } else {
        packets.getConnection(client, scheduler, server).sendRequest(this::deliverRequest);
      }
      Deque<Runnable> retained =
          retainedRequests.get(server).computeIfAbsent(method.id(), _ -> new ArrayDeque<>());
      retained.add(this::deliverRequest);
      if (retained.size() > RETAINED_REQUESTS_PER_METHOD) {
        retained.remove();
      }
      return result;
    }

    private void runAfterCallDelay(Runnable send) {
      CallDelay delay = callDelays.get(client);
      if (delay != null && delay.methods().contains(method)) {
        simulator.scheduleMicros(1_000L * delay.millis().getAsInt(), send);
      } else {
        send.run();
      }
    }

    private void failWithTimeout() {
      if (!result.isDone()) {
        simulator.trace(() -> client + " -> " + server + " " + method.name() + " timed out");
        result.completeExceptionally(new RpcException(RpcException.Code.TIMEOUT, "Timed out"));
      }
    }

    private void deliverRequest() {
      SimulatedProcess process = server.getProcess();
      if (process.isAlive()) {
        process.getServerThread().execute(() -> handleRequest(process));
      } else {
        sendFailure(new RpcException(RpcException.Code.DISCONNECTED, "Connection rejected"));
      }
    }

    private void handleRequest(SimulatedProcess process) {
      if (packets != null) {
        window =
            packets.getConnection(client, scheduler, server).startRequest(method.waitsForCommit());
      }
      Q request = method.requestCodec().decode(encodedRequest);
      Consumer<Object> responseObserver = observer.observeRequest(server, method, request);
      Futures.onComplete(
          process.handleRequest(method, request),
          response -> {
            simulator.trace(() -> client + " -> " + server + " " + request + " = " + response);
            responseObserver.accept(response);
            byte[] encoded = method.responseCodec().encode(response);
            simulator.updateDigest(encoded);
            sendReply(() -> result.complete(method.responseCodec().decode(encoded)));
          },
          failure -> {
            simulator.trace(() -> client + " -> " + server + " " + request + " = " + failure);
            responseObserver.accept(null);
            if (failure instanceof RpcException exception) {
              sendFailure(exception);
            } else {
              simulator.reportException(failure);
            }
          });
    }

    private void sendFailure(RpcException failure) {
      sendReply(() -> result.completeExceptionally(failure));
    }

    private void sendReply(Runnable completion) {
      for (Hold hold : holds) {
        if (hold.client().equals(client) && hold.methods().contains(method)) {
          hold.responses().add(() -> sendReply(completion));
          return;
        }
      }
      if (packets != null) {
        packets
            .getConnection(client, scheduler, server)
            .sendResponse(window, () -> scheduler.execute(completion));
      } else if (!silentMethodIds.contains(method.id())) {
        runAfterCallDelay(
            () -> sendMessage(server, client, slow, () -> scheduler.execute(completion)));
      }
    }
  }
}
