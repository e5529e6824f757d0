/** The scheduler, record codec, batching and RPC interfaces on which protocol logic is written. */
@NullMarked
package dev.tessera.rpc;

import org.jspecify.annotations.NullMarked;
