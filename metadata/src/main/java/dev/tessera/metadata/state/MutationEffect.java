package dev.tessera.metadata.state;

/** What a mutation would change in the current state, apart from times. */
enum MutationEffect {
  NONE,
  /** A version or delete marker that equals the latest one. */
  EQUAL_VERSION,
  /** Anything else, or a result that depends on a condition. */
  CHANGE
}
