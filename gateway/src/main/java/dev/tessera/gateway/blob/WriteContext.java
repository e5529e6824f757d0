package dev.tessera.gateway.blob;

import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.function.BooleanSupplier;

/** What the writes of one event loop share. */
record WriteContext(
    Scheduler scheduler,
    RpcClient client,
    NodeHealth health,
    VolumeSelector selector,
    UploadGenerations generations,
    BooleanSupplier hasManyClients) {}
