/** A whole cluster on loopback, with one process for each node. */
@NullMarked
package dev.tessera.cli.local;

import org.jspecify.annotations.NullMarked;
