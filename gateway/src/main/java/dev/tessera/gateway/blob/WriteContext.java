package dev.tessera.gateway.blob;

import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;

/** What the writes of one event loop share. */
record WriteContext(
    Scheduler scheduler,
    RpcClient client,
    WriteTargets health,
    VolumeSelector selector,
    UploadGenerations generations) {}
