/** Which ranges and dates a group has after a forced recovery. */
@NullMarked
package dev.tessera.metadata.leader.recovery;

import org.jspecify.annotations.NullMarked;
