/** Operations on buckets and their settings. */
@NullMarked
package dev.tessera.gateway.operation.bucket;

import org.jspecify.annotations.NullMarked;
