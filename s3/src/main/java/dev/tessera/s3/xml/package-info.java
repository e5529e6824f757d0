/** Bounded XML parsing and direct XML output. */
@NullMarked
package dev.tessera.s3.xml;

import org.jspecify.annotations.NullMarked;
