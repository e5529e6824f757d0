/** Connects SOFAJRaft to this module's log, store and identity, and to the RPC transport. */
@NullMarked
package dev.tessera.raft.jraft;

import org.jspecify.annotations.NullMarked;
