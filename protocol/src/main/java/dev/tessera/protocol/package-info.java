/** Messages and stored records that the roles share. */
@NullMarked
package dev.tessera.protocol;

import org.jspecify.annotations.NullMarked;
