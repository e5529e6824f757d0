/** The notification configuration of a bucket, and the events that it selects. */
@NullMarked
package dev.tessera.protocol.notification;

import org.jspecify.annotations.NullMarked;
