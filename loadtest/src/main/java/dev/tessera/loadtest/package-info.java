/** S3 load generator and history checker. */
@NullMarked
package dev.tessera.loadtest;

import org.jspecify.annotations.NullMarked;
