/** The requests about a bucket's tenants: settings, quotas, usage and changes. */
@NullMarked
package dev.tessera.gateway.operation.tenant;

import org.jspecify.annotations.NullMarked;
