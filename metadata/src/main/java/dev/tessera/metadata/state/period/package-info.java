/** Rows that are stored by the period in which they were written, and expire with it. */
@NullMarked
package dev.tessera.metadata.state.period;

import org.jspecify.annotations.NullMarked;
