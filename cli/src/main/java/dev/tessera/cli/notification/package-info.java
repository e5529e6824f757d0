/** The command for a bucket's notifications. */
@NullMarked
package dev.tessera.cli.notification;

import org.jspecify.annotations.NullMarked;
