/** Framing and integrity of request bodies. */
@NullMarked
package dev.tessera.s3.payload;

import org.jspecify.annotations.NullMarked;
