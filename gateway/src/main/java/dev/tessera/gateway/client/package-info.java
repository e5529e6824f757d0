/** Assembles the metadata, blob and pool clients of a gateway. */
@NullMarked
package dev.tessera.gateway.client;

import org.jspecify.annotations.NullMarked;
