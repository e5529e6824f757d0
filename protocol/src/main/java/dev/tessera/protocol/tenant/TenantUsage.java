package dev.tessera.protocol.tenant;

import dev.tessera.protocol.ObjectKey;
import org.jspecify.annotations.Nullable;

/**
 * The usage of {@code tenant}.
 *
 * @param quota its own, or else the bucket's default; null for no limit
 */
public record TenantUsage(ObjectKey tenant, Usage usage, @Nullable Quota quota) {}
