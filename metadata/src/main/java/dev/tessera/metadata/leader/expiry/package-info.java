/** Expiry of versions, uploads and the rows of SDK calls. */
@NullMarked
package dev.tessera.metadata.leader.expiry;

import org.jspecify.annotations.NullMarked;
