/** The stored description of objects and multipart uploads. */
@NullMarked
package dev.tessera.protocol.object;

import org.jspecify.annotations.NullMarked;
