/** Keeps a delayed write from undoing a later write of its key. */
@NullMarked
package dev.tessera.metadata.leader.fence;

import org.jspecify.annotations.NullMarked;
