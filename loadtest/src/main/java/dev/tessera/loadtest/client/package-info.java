/** A minimal S3 client for one event loop: signing, HTTP/1.1, connection pools and retries. */
@NullMarked
package dev.tessera.loadtest.client;

import org.jspecify.annotations.NullMarked;
