package dev.tessera.protocol.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A precondition that the state machine evaluates atomically with a write.
 *
 * @param ifMatch the required entity tag without quotes, {@code *} for any object, or null
 * @param ifAbsent whether the key must have no object
 */
public record Condition(@Nullable String ifMatch, boolean ifAbsent) {
  public static final Condition NONE = new Condition(null, false);
}
