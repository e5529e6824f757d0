/** One node's blobs on disk: append-only segment files and their index. Knows no other node. */
@NullMarked
package dev.tessera.blob.store;

import org.jspecify.annotations.NullMarked;
