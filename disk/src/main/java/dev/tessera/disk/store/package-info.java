/** The replicated state on disk, in RocksDB. */
@NullMarked
package dev.tessera.disk.store;

import org.jspecify.annotations.NullMarked;
