/** Threads, timers and conversions for the Raft library. */
@NullMarked
package dev.tessera.raft.jraft.support;

import org.jspecify.annotations.NullMarked;
