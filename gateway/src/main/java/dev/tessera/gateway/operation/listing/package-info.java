/** Listings of objects, versions and uploads. */
@NullMarked
package dev.tessera.gateway.operation.listing;

import org.jspecify.annotations.NullMarked;
