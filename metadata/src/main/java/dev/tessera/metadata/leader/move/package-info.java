/** Moves of key ranges between groups. */
@NullMarked
package dev.tessera.metadata.leader.move;

import org.jspecify.annotations.NullMarked;
