package dev.tessera.protocol.metadata;

import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.WireVersions;
import org.jspecify.annotations.Nullable;

/**
 * A <em>body</em> is the inline content of a {@link Mutation.PutObject} that is too long for a row.
 * The leader stores it as a blob, and proposes the mutation with that blob instead, so no log entry
 * has a body (journal/bodies-through-the-leader.md).
 */
public final class Bodies {
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  /** Inline content up to this length stays in its row. */
  public static final int MAX_ROW_CONTENT_LENGTH = 1024;

  /** A gateway stores longer content itself, before it sends the mutation. */
  public static final int MAX_LENGTH = AttachedBlob.MAX_LENGTH;

  private Bodies() {}

  /** Returns the body of {@code mutation}, or null if it has none. */
  public static byte @Nullable [] findBody(Mutation mutation) {
    return mutation instanceof Mutation.PutObject put
            && put.object().content().inlineBytes().length > MAX_ROW_CONTENT_LENGTH
        ? put.object().content().inlineBytes()
        : null;
  }

  /** Returns {@code mutation} with {@code blob} in place of its body, or with no bytes for null. */
  public static Mutation replaceBody(Mutation mutation, @Nullable BlobRef blob) {
    Mutation.PutObject put = (Mutation.PutObject) mutation;
    return put.withObject(put.object().withContent(put.object().content().withOnlyBlob(blob)));
  }
}
