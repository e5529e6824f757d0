/** File operations that survive a power loss. */
@NullMarked
package dev.tessera.raft.disk;

import org.jspecify.annotations.NullMarked;
