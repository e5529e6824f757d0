/** A replica's cache of object rows and listing pages. */
@NullMarked
package dev.tessera.metadata.state.cache;

import org.jspecify.annotations.NullMarked;
