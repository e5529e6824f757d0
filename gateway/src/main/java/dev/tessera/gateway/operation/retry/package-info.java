/** What is decided about the attempts of an SDK call without a request to the cluster. */
@NullMarked
package dev.tessera.gateway.operation.retry;

import org.jspecify.annotations.NullMarked;
