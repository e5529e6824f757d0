/** The metadata client that combines the reads and the writes. */
@NullMarked
package dev.tessera.gateway.metadata.client;

import org.jspecify.annotations.NullMarked;
