package dev.tessera.protocol.notification;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of one request to a webhook: either events, or a report of {@code dropped} ones. */
public record EventMessage(List<EventBatch> batches, @Nullable DroppedEvents dropped) {}
