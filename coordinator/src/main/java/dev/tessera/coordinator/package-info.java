/** The Raft group that holds the node registry, the placement, buckets and access keys. */
@NullMarked
package dev.tessera.coordinator;

import org.jspecify.annotations.NullMarked;
