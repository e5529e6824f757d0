/** Record codec, event loops and the authenticated Netty transport. */
@NullMarked
package dev.tessera.rpc;

import org.jspecify.annotations.NullMarked;
