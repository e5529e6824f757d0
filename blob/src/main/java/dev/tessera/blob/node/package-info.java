/** What the parts of a node's blob service share: its identity, peers, threads and leases. */
@NullMarked
package dev.tessera.blob.node;

import org.jspecify.annotations.NullMarked;
