package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import java.util.List;
import java.util.stream.Stream;

/** The few keys of a run. They share prefixes, so that listings and range boundaries cross them. */
final class KeySpace {
  static final long PERMANENT_BUCKET_ID = 1;

  /** The bucket that is closed and reopened. */
  static final long DELETABLE_BUCKET_ID = 2;

  static final List<ObjectKey> PERMANENT_KEYS =
      createKeys(PERMANENT_BUCKET_ID, "a", "a/", "a/1", "a/2", "a/b/1", "a/b/2", "b/1", "b/2", "c");
  static final List<ObjectKey> DELETABLE_KEYS = createKeys(DELETABLE_BUCKET_ID, "a/1", "a/2", "b");
  static final List<ObjectKey> KEYS =
      Stream.concat(PERMANENT_KEYS.stream(), DELETABLE_KEYS.stream()).toList();

  /** The positions at which ranges may start or end, in order. */
  static final List<ObjectKey> BOUNDARIES =
      Stream.of(
              KEYS,
              createKeys(PERMANENT_BUCKET_ID, "a/b", "a/b/", "a/1\0", "b/"),
              createKeys(DELETABLE_BUCKET_ID, "", "a/15", "c"))
          .flatMap(List::stream)
          .sorted()
          .toList();

  private KeySpace() {}

  private static List<ObjectKey> createKeys(long bucketId, String... names) {
    return Stream.of(names).map(name -> ObjectKey.of(bucketId, name)).toList();
  }
}
