/** S3 operations and the validated cache. */
@NullMarked
package dev.tessera.gateway;

import org.jspecify.annotations.NullMarked;
