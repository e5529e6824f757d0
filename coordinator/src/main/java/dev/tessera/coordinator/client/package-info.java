/** A node's connection to the coordinators, and its copy of the cluster state. */
@NullMarked
package dev.tessera.coordinator.client;

import org.jspecify.annotations.NullMarked;
