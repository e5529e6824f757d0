/** The messages between the gateways of a cache pool. */
@NullMarked
package dev.tessera.protocol.pool;

import org.jspecify.annotations.NullMarked;
