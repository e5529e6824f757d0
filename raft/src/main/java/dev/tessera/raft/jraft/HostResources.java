package dev.tessera.raft.jraft;

import dev.tessera.disk.store.StoreOptions;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** What the replicas of a process share. */
record HostResources(
    NodeIdentity identity,
    Scheduler scheduler,
    RpcClient client,
    RaftSettings settings,
    StoreOptions storeOptions,
    DiskHealth diskHealth,
    SnapshotTransfers snapshotTransfers,
    BooleanSupplier allowsComparison,
    BooleanSupplier allowsCursors,
    IntSupplier electionDelayMillis,
    MeterRegistry meters) {}
