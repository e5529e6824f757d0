/** Commands, node assembly and the local cluster launcher. */
@NullMarked
package dev.tessera.cli;

import org.jspecify.annotations.NullMarked;
