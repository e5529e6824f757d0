/** Operations that read, write, copy and lock objects. */
@NullMarked
package dev.tessera.gateway.operation.object;

import org.jspecify.annotations.NullMarked;
