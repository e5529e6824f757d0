/**
 * The gateway's side of blob storage: volume selection, replicated writes, hedged reads and
 * caching.
 */
@NullMarked
package dev.tessera.gateway.blob;

import org.jspecify.annotations.NullMarked;
