/** File operations that survive a power loss, and the interface of a key-value store. */
@NullMarked
package dev.tessera.disk;

import org.jspecify.annotations.NullMarked;
