/** Names, sizes and bodies of objects, all derived from a seed, a key index and a version. */
@NullMarked
package dev.tessera.loadtest.data;

import org.jspecify.annotations.NullMarked;
