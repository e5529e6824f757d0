/** Forwarding from a busy gateway to the gateway that owns a prefix. */
@NullMarked
package dev.tessera.gateway.forward;

import org.jspecify.annotations.NullMarked;
