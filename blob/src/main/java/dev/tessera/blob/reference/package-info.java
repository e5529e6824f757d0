/** A storage node's queries of the metadata groups about the references to blobs. */
@NullMarked
package dev.tessera.blob.reference;

import org.jspecify.annotations.NullMarked;
