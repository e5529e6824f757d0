package dev.tessera.protocol.metadata;

import dev.tessera.protocol.object.ObjectRecord;
import org.jspecify.annotations.Nullable;

/**
 * A precondition that the state machine evaluates atomically with a write.
 *
 * @param ifMatch the required entity tag without quotes, {@code *} for any object, or null
 * @param ifAbsent whether the key must have no object
 * @param keepsVersions whether the write must not destroy an object or a noncurrent version
 */
public record Condition(@Nullable String ifMatch, boolean ifAbsent, boolean keepsVersions) {
  public static final Condition NONE = new Condition(null, false);

  public Condition(@Nullable String ifMatch, boolean ifAbsent) {
    this(ifMatch, ifAbsent, false);
  }

  /** Returns whether {@code object} meets {@link #ifMatch} and {@link #ifAbsent}. */
  public boolean permitsReplacing(ObjectRecord object) {
    return !ifAbsent
        && (ifMatch == null || ifMatch.equals("*") || ifMatch.equals(object.summary().etag()));
  }
}
