/** Complete runs: preload, scenario, verification, saved state and the report. */
@NullMarked
package dev.tessera.loadtest.bench;

import org.jspecify.annotations.NullMarked;
