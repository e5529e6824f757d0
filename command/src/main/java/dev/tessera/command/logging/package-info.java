/** Log output. */
@NullMarked
package dev.tessera.command.logging;

import org.jspecify.annotations.NullMarked;
