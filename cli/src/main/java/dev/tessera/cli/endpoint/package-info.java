/** The S3 endpoint and the credentials of the commands that act as clients. */
@NullMarked
package dev.tessera.cli.endpoint;

import org.jspecify.annotations.NullMarked;
