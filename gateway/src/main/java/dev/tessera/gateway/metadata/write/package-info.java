/** Delivery of mutations to the leaders of their groups. */
@NullMarked
package dev.tessera.gateway.metadata.write;

import org.jspecify.annotations.NullMarked;
