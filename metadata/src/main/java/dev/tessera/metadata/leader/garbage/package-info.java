/** A leader's work on blobs: their deletion from the volumes, and their back references. */
@NullMarked
package dev.tessera.metadata.leader.garbage;

import org.jspecify.annotations.NullMarked;
