/** The replicated state of a metadata group: its rows, its commands and how they are applied. */
@NullMarked
package dev.tessera.metadata.state;

import org.jspecify.annotations.NullMarked;
