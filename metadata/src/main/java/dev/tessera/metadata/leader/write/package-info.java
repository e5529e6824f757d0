/** How a leader orders, witnesses and proposes writes. */
@NullMarked
package dev.tessera.metadata.leader.write;

import org.jspecify.annotations.NullMarked;
