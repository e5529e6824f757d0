package dev.tessera.gateway.metadata.read;

import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The queues of validations and refills on one batch loop. Its methods are thread-safe. */
public final class ReadQueues {
  private final GroupCalls calls;
  private final MetadataCache cache;
  private final EpochConfirmations confirmations;
  private final MarkerReads markerReads;
  private final Map<Integer, EpochChannel> channels = new ConcurrentHashMap<>();

  public ReadQueues(GroupCalls calls, MetadataCache cache) {
    this.calls = calls;
    this.cache = cache;
    this.confirmations = new EpochConfirmations(calls);
    this.markerReads = new MarkerReads(calls);
  }

  GroupCalls getCalls() {
    return calls;
  }

  MetadataCache getCache() {
    return cache;
  }

  /** Two threads may each create the channel of a new epoch, which costs a smaller batch. */
  EpochChannel getChannel(Route route) {
    EpochChannel channel = channels.get(route.groupId());
    if (channel == null || channel.getEpoch() != route.record().epoch()) {
      channel =
          new EpochChannel(
              route.groupId(), route.record(), calls, confirmations, markerReads, cache);
      channels.put(route.groupId(), channel);
    }
    return channel;
  }

  void observeCommit(int groupId, long version) {
    EpochChannel channel = channels.get(groupId);
    if (channel != null) {
      channel.observeCommit(version);
    }
  }
}
