/** Reads of a tenant's changes and usage. */
@NullMarked
package dev.tessera.gateway.metadata.tenant;

import org.jspecify.annotations.NullMarked;
