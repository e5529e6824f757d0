/** Cached reads that a witness validates. */
@NullMarked
package dev.tessera.gateway.metadata.read;

import org.jspecify.annotations.NullMarked;
