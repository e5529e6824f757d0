/** Metadata groups: state machine, leader and reads. */
@NullMarked
package dev.tessera.metadata;

import org.jspecify.annotations.NullMarked;
