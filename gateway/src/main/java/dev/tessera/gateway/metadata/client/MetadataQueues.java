package dev.tessera.gateway.metadata.client;

import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.metadata.read.ReadQueues;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.batch.BatchLoop;

/** The queues to groups and witnesses on one {@link BatchLoop}. */
public final class MetadataQueues {
  final GroupCalls calls;
  final MetadataCache cache;
  final ReadQueues reads;

  /** {@code rpc} is a client on the scheduler of {@code loop}. */
  public MetadataQueues(
      BatchLoop loop, RpcClient rpc, GroupDirectory directory, MetadataCache cache) {
    this.calls = new GroupCalls(loop, rpc, directory);
    this.cache = cache;
    this.reads = new ReadQueues(calls, cache);
  }
}
