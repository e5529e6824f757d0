/** The read-only status page, and the traffic figures that gateways report for it. */
@NullMarked
package dev.tessera.cli.statuspage;

import org.jspecify.annotations.NullMarked;
