/** A leader's term, and its calls to replicas and other groups. */
@NullMarked
package dev.tessera.metadata.leader.term;

import org.jspecify.annotations.NullMarked;
