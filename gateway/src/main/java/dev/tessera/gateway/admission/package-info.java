/** Load shedding. */
@NullMarked
package dev.tessera.gateway.admission;

import org.jspecify.annotations.NullMarked;
