/** Records machines during a benchmark, and prints the table of where the time went. */
@NullMarked
package dev.tessera.cli.timing;

import org.jspecify.annotations.NullMarked;
