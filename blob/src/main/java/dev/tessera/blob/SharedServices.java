package dev.tessera.blob;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.UploadGeneration;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.reference.BucketLister;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.LongSupplier;

/** What the services of all disks of a node share. */
record SharedServices(
    Peers peers,
    BlobSettings settings,
    Leases leases,
    UploadGeneration generation,
    BucketLister bucketLister,
    BlockedSnapshots blockedSnapshots,
    LongSupplier metadataCompactionBytes,
    MeterRegistry metrics) {}
