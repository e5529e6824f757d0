/** Collects the blobs that no object references and no garbage queue names, by fencing. */
@NullMarked
package dev.tessera.blob.orphan;

import org.jspecify.annotations.NullMarked;
