/** What all operations share: the request, its caller, its bucket and its retries. */
@NullMarked
package dev.tessera.gateway.operation.request;

import org.jspecify.annotations.NullMarked;
