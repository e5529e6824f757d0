/** Signatures of headers, presigned URLs, chunks and POST forms. */
@NullMarked
package dev.tessera.s3.auth;

import org.jspecify.annotations.NullMarked;
