/** One node process: its options, its lifecycle, and the assembly of each role. */
@NullMarked
package dev.tessera.node;

import org.jspecify.annotations.NullMarked;
