/** The keys and encodings of a group's rows, and access to them. */
@NullMarked
package dev.tessera.metadata.state.row;

import org.jspecify.annotations.NullMarked;
