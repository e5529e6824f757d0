/**
 * What is sent: data sets, the choice of operations and keys, and requests that check their
 * responses.
 */
@NullMarked
package dev.tessera.loadtest.workload;

import org.jspecify.annotations.NullMarked;
