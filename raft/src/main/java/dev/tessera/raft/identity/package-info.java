/** The identity of a node's disk, and the detection of a disk that has rolled back. */
@NullMarked
package dev.tessera.raft.identity;

import org.jspecify.annotations.NullMarked;
