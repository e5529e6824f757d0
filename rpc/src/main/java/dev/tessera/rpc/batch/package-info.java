/** Queues that send items in batches, the loops that flush them, and the policy of their delay. */
@NullMarked
package dev.tessera.rpc.batch;

import org.jspecify.annotations.NullMarked;
