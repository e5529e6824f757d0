/** The operations on a bucket's notification configuration. */
@NullMarked
package dev.tessera.gateway.operation.notification;

import org.jspecify.annotations.NullMarked;
