/** Replicated state machines on SOFAJRaft and RocksDB. */
@NullMarked
package dev.tessera.raft;

import org.jspecify.annotations.NullMarked;
