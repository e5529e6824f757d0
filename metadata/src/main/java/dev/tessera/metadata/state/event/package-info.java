/** The outbox, in which the events of a group's writes wait for their webhooks. */
@NullMarked
package dev.tessera.metadata.state.event;

import org.jspecify.annotations.NullMarked;
