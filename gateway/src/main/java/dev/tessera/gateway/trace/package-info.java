/** Measures where the time of each request goes, for the metrics and the log of slow requests. */
@NullMarked
package dev.tessera.gateway.trace;

import org.jspecify.annotations.NullMarked;
