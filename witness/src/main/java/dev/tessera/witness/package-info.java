/** In-memory version markers that validate cached reads. */
@NullMarked
package dev.tessera.witness;

import org.jspecify.annotations.NullMarked;
