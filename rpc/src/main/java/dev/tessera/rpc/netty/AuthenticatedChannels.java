package dev.tessera.rpc.netty;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The open connections of a process, and the keys that their handshakes used. Thread-safe. */
final class AuthenticatedChannels {
  /** Limits the concurrent handshakes that one call of {@link #replaceOutgoing} causes. */
  private static final int MAX_REPLACEMENTS_PER_CALL = 32;

  /** A user event that asks a client to move its calls to a new connection. */
  static final class ReplacementRequest {
    private final AtomicInteger remainingCount = new AtomicInteger(MAX_REPLACEMENTS_PER_CALL);

    /** Returns whether the receiver may open a connection now. */
    boolean tryAcquirePermit() {
      return remainingCount.getAndDecrement() > 0;
    }
  }

  private record Authentication(boolean isClient, Set<String> fingerprints) {}

  private final Map<Channel, Authentication> channels = new ConcurrentHashMap<>();

  void addChannel(Channel channel, boolean isClient, Set<String> fingerprints) {
    channels.put(channel, new Authentication(isClient, fingerprints));
    channel.closeFuture().addListener(_ -> channels.remove(channel));
  }

  /** Blocks until no connection that used a key outside {@code fingerprints} reads any more. */
  void closeUntrusted(List<String> fingerprints) {
    List<CompletableFuture<?>> rejections = new ArrayList<>();
    channels.forEach((channel, authentication) -> {
      if (!fingerprints.containsAll(authentication.fingerprints())) {
        PeerRejectedException rejection =
            new PeerRejectedException(PeerRejectedException.REMOVED_KEY);
        CompletableFuture<Object> rejected = new CompletableFuture<>();
        channel.closeFuture().addListener(rejected::complete);
        new ChannelScheduler(channel)
            .execute(() -> rejected.complete(channel.pipeline().fireExceptionCaught(rejection)));
        rejections.add(rejected);
      }
    });
    rejections.forEach(CompletableFuture::join);
  }

  /**
   * Starts to replace outgoing connections that used another key than {@code fingerprint}, and
   * returns how many of those are open.
   */
  int replaceOutgoing(String fingerprint) {
    List<Channel> outdated =
        channels.entrySet().stream()
            .filter(entry -> entry.getValue().isClient())
            .filter(entry -> !entry.getValue().fingerprints().equals(Set.of(fingerprint)))
            .map(Map.Entry::getKey)
            .toList();
    ReplacementRequest request = new ReplacementRequest();
    outdated.forEach(channel -> channel.pipeline().fireUserEventTriggered(request));
    return outdated.size();
  }
}
