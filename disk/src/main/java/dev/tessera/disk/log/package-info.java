/** The Raft log on disk: checksummed records in preallocated, recycled segment files. */
@NullMarked
package dev.tessera.disk.log;

import org.jspecify.annotations.NullMarked;
