/** When a gateway repeats a call, sends it to a second node, or avoids a node. */
@NullMarked
package dev.tessera.gateway.hedge;

import org.jspecify.annotations.NullMarked;
