/** Which disks a node has and which volume lives on each: the stored records, and the decisions. */
@NullMarked
package dev.tessera.blob.disk;

import org.jspecify.annotations.NullMarked;
