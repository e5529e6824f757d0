/** A whole cluster on loopback, with one process for each node. */
@NullMarked
package dev.tessera.launcher;

import org.jspecify.annotations.NullMarked;
