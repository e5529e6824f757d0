/** The authenticated TCP transport. Every connection belongs to one event loop. */
@NullMarked
package dev.tessera.rpc.netty;

import org.jspecify.annotations.NullMarked;
