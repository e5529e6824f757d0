/** Blob volumes on storage nodes. */
@NullMarked
package dev.tessera.blob;

import org.jspecify.annotations.NullMarked;
