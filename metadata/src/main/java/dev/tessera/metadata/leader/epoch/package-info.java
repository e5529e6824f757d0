/** Epoch changes, and the choice of the witness and the replicas. */
@NullMarked
package dev.tessera.metadata.leader.epoch;

import org.jspecify.annotations.NullMarked;
