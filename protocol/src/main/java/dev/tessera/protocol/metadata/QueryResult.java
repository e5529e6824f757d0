package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.Tag;
import java.util.List;

/** A replica's answer to a {@link Query}. */
public sealed interface QueryResult {
  /** The key has this object. */
  @Tag(1)
  record FoundObject(ObjectRecord object) implements QueryResult {}

  /** The key has no object. */
  @Tag(2)
  record Absent() implements QueryResult {}

  /** A listing of the positions before {@code end}. */
  @Tag(3)
  record ObjectSegment(ObjectPage page, ObjectKey end) implements QueryResult {}

  /** The uploads at positions before {@code end}. */
  @Tag(4)
  record UploadSegment(List<Upload> uploads, ObjectKey end) implements QueryResult {}

  /** The bucket is closed in this group. */
  @Tag(5)
  record BucketClosed() implements QueryResult {}

  /** The group did not own the query's range at the version that was read. */
  @Tag(6)
  record WrongRange() implements QueryResult {}
}
