/** Blob references, and the messages between gateways and blob volumes. */
@NullMarked
package dev.tessera.protocol.blob;

import org.jspecify.annotations.NullMarked;
