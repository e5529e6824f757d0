/** Temporary credentials: sessions and their tokens. */
@NullMarked
package dev.tessera.gateway.session;

import org.jspecify.annotations.NullMarked;
