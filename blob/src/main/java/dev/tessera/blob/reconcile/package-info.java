/** Compares a node's blobs with their references, and keeps, fetches, deletes or reports them. */
@NullMarked
package dev.tessera.blob.reconcile;

import org.jspecify.annotations.NullMarked;
