package dev.tessera.gateway.metadata.client;

import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.metadata.read.ReadQueues;
import dev.tessera.gateway.metadata.write.WriteQueues;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.batch.BatchLoop;
import java.util.random.RandomGenerator;

/** The queues to groups and witnesses on one {@link BatchLoop}. */
public final class MetadataQueues {
  final GroupCalls calls;
  final MetadataCache cache;
  final ReadQueues reads;
  final WriteQueues writes;

  /** {@code rpc} and {@code random}, which makes request IDs unique, belong to {@code loop}. */
  public MetadataQueues(
      BatchLoop loop,
      RpcClient rpc,
      GroupDirectory directory,
      MetadataCache cache,
      RandomGenerator random) {
    this.calls = new GroupCalls(loop, rpc, directory);
    this.cache = cache;
    this.reads = new ReadQueues(calls, cache);
    this.writes = new WriteQueues(calls, random);
  }
}
