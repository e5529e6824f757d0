/**
 * The S3 operations. Each event loop has its own instances, and a request never leaves its loop.
 */
@NullMarked
package dev.tessera.gateway.operation;

import org.jspecify.annotations.NullMarked;
