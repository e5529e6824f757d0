/** The rows of tenants: their counters, quotas and changes. */
@NullMarked
package dev.tessera.metadata.state.tenant;

import org.jspecify.annotations.NullMarked;
