/** The replicated state on disk, in RocksDB. */
@NullMarked
package dev.tessera.raft.store;

import org.jspecify.annotations.NullMarked;
