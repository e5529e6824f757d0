/** The evaluation of a run with faults: outages, a result per promise, and the timeline page. */
@NullMarked
package dev.tessera.loadtest.chaos;

import org.jspecify.annotations.NullMarked;
