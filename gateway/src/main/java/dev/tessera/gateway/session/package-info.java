/** Temporary credentials: their tokens and session policies. */
@NullMarked
package dev.tessera.gateway.session;

import org.jspecify.annotations.NullMarked;
