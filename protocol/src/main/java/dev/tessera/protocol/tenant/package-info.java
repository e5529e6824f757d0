/** The tenants of a bucket: their settings, usage and changes. */
@NullMarked
package dev.tessera.protocol.tenant;

import org.jspecify.annotations.NullMarked;
