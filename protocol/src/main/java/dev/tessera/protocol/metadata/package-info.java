/** Commands and queries of metadata groups. */
@NullMarked
package dev.tessera.protocol.metadata;

import org.jspecify.annotations.NullMarked;
