/** What a gateway knows of the groups: ranges, epochs, leaders and clocks. */
@NullMarked
package dev.tessera.gateway.metadata.directory;

import org.jspecify.annotations.NullMarked;
