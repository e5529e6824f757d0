/** The HTTP server: connections, backpressure, timeouts and TLS. */
@NullMarked
package dev.tessera.s3.server;

import org.jspecify.annotations.NullMarked;
