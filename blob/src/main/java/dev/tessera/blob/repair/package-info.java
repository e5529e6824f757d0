/** Keeps the replicas of a volume equal: after missed writes, membership changes and corruption. */
@NullMarked
package dev.tessera.blob.repair;

import org.jspecify.annotations.NullMarked;
