/** The cluster map, and the messages between nodes and the coordinator. */
@NullMarked
package dev.tessera.protocol.cluster;

import org.jspecify.annotations.NullMarked;
