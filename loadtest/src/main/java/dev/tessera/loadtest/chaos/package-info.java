/** The evaluation of a run with faults: outages, a verdict per promise, and the timeline page. */
@NullMarked
package dev.tessera.loadtest.chaos;

import org.jspecify.annotations.NullMarked;
