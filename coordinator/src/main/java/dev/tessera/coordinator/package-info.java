/** Node registry, placement, buckets and access keys. */
@NullMarked
package dev.tessera.coordinator;

import org.jspecify.annotations.NullMarked;
