/** What a group's leader does: order writes, change epochs, move ranges and collect garbage. */
@NullMarked
package dev.tessera.metadata.leader;

import org.jspecify.annotations.NullMarked;
