/** Placement decisions, as functions of the cluster map and the nodes' reports. No I/O or clock. */
@NullMarked
package dev.tessera.coordinator.placement;

import org.jspecify.annotations.NullMarked;
