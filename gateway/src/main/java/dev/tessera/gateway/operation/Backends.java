package dev.tessera.gateway.operation;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.BucketRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster clients of one event loop.
 *
 * @param refreshAccessKeys completes on the loop once the access key lookup is up to date; it is
 *     called when the lookup finds no key or is unavailable
 * @param appendAuditEvents completes on the loop once the events are durable
 * @param hasWebhook whether a webhook of that name is registered, as of {@code refreshAccessKeys}
 * @param findDeletedKey returns a recently deleted access key without grants, or null
 */
public record Backends(
    MetadataClient metadata,
    BlobClient blobs,
    BucketRegistry buckets,
    Supplier<CompletableFuture<?>> refreshAccessKeys,
    Function<List<AuditEvent>, CompletableFuture<?>> appendAuditEvents,
    Function<String, @Nullable AccessKey> findDeletedKey,
    Predicate<String> hasWebhook) {}
