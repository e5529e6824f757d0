/** A replica's files: its log, its vote and its snapshots. */
@NullMarked
package dev.tessera.raft.jraft.storage;

import org.jspecify.annotations.NullMarked;
