/** Moves object bytes between connections and blobs within a memory budget. */
@NullMarked
package dev.tessera.gateway.transfer;

import org.jspecify.annotations.NullMarked;
