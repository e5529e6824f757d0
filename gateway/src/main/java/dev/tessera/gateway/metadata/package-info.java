/** The gateway's side of the metadata protocol: routing, validation, caching and write batching. */
@NullMarked
package dev.tessera.gateway.metadata;

import org.jspecify.annotations.NullMarked;
