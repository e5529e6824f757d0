/** Hints for the requests that wait until a prefix is written. */
@NullMarked
package dev.tessera.gateway.metadata.watch;

import org.jspecify.annotations.NullMarked;
