/** Evaluation of reads on a group's rows. */
@NullMarked
package dev.tessera.metadata.state.query;

import org.jspecify.annotations.NullMarked;
