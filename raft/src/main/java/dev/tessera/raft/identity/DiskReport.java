package dev.tessera.raft.identity;

import org.jspecify.annotations.Nullable;

/**
 * The part of a message that exposes a rollback on either side.
 *
 * @param progress the sender's own progress
 * @param ofReceiver what the sender has recorded about the receiver
 */
public record DiskReport(Progress progress, @Nullable Observation ofReceiver) {}
