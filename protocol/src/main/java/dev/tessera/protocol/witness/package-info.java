/** Messages to witnesses. */
@NullMarked
package dev.tessera.protocol.witness;

import org.jspecify.annotations.NullMarked;
