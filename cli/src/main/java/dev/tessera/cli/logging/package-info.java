/** Log output. */
@NullMarked
package dev.tessera.cli.logging;

import org.jspecify.annotations.NullMarked;
