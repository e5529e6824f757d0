/** The {@code bench} and {@code chaos} commands. */
@NullMarked
package dev.tessera.cli.load;

import org.jspecify.annotations.NullMarked;
