/** A leader's background work for the tenants of its ranges. */
@NullMarked
package dev.tessera.metadata.leader.tenant;

import org.jspecify.annotations.NullMarked;
