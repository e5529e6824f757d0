/** S3 over HTTP: parsing, SigV4, checksums and XML. */
@NullMarked
package dev.tessera.s3;

import org.jspecify.annotations.NullMarked;
