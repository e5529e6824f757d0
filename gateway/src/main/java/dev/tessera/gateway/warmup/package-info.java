/** Synthetic requests that make the JVM compile the request path before clients use it. */
@NullMarked
package dev.tessera.gateway.warmup;

import org.jspecify.annotations.NullMarked;
