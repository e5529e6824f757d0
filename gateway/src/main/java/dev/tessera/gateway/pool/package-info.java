/**
 * Cache pools: the gateways of a pool partition the metadata groups, and each runs the others'
 * small requests for its part (journal/cache-pools.md). Ownership is only a hint.
 */
@NullMarked
package dev.tessera.gateway.pool;

import org.jspecify.annotations.NullMarked;
