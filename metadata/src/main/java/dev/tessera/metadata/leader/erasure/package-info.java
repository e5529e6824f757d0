/** The removal of the rows that name what has been removed. */
@NullMarked
package dev.tessera.metadata.leader.erasure;

import org.jspecify.annotations.NullMarked;
