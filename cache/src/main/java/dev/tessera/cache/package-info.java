/** Caches outside the heap. */
@NullMarked
package dev.tessera.cache;

import org.jspecify.annotations.NullMarked;
