/** The status and the rates of the background tasks of a node. */
@NullMarked
package dev.tessera.protocol.task;

import org.jspecify.annotations.NullMarked;
