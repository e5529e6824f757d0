/** The commands about a bucket's tenants, which are S3 clients. */
@NullMarked
package dev.tessera.cli.tenant;

import org.jspecify.annotations.NullMarked;
