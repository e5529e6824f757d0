/** A leader's delivery of its group's events to the webhooks. */
@NullMarked
package dev.tessera.metadata.leader.event;

import org.jspecify.annotations.NullMarked;
