/** Upload generations, and the fence below which an unreferenced blob is an orphan. */
@NullMarked
package dev.tessera.blob.orphan;

import org.jspecify.annotations.NullMarked;
