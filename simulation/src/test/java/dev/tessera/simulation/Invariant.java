package dev.tessera.simulation;

/** The properties that every run checks. */
public enum Invariant {
  /** An acknowledged write has committed, and the replicas of its owner store its effect. */
  P1_DURABILITY,
  /** A read reflects every write that was acknowledged before the read started. */
  P2_FRESHNESS,
  /** A read returns no version older than one that an earlier read has returned. */
  P3_MONOTONIC_READS,
  /** While only witnesses fail, every request succeeds within 5 s. */
  P4_FAILOVER,
  /** No node validates a read or commits a write under an epoch that has a successor. */
  P5_FENCING,
  /** A mutation takes effect at most once, and only if a client sent it. */
  EXACTLY_ONCE,
  /** A write does not commit after its client may have retried it elsewhere. */
  NO_LATE_WRITE,
  /** A write does not commit after one of its key that began when its client had disconnected. */
  ABANDONED_WRITE_ORDER,
  /** The same if the gateway never sees that disconnect, and the two arrive over 100 ms apart. */
  DELAYED_WRITE_ORDER,
  /** A write is refused as overtaken only beside a concurrent write of its key. */
  NO_FALSE_CONFLICT,
  /** Each committed result equals that of the sequential reference model. */
  CORRECT_RESULT,
  /** Each replica of a group writes the same bytes for a log entry. */
  IDENTICAL_ROWS,
  /** A date that a read has returned for one content validates no later content of its key. */
  DISTINCT_DATES,
  /** No two groups give versions of one key the same nonce. */
  DISTINCT_VERSION_IDS,
  /** A gateway takes the time of a write from no single clock that all others contradict. */
  AGREED_TIME,
  /** A page is ordered, within its limit, and full unless it is the last. */
  WELL_FORMED_PAGE,
  /** A blob that an object or a part references is never deleted. */
  REFERENCED_BLOB_RETAINED,
  /** No two groups own the same key. */
  SINGLE_OWNER,
  /** A closed bucket is empty and rejects every request; an open one rejects none. */
  BUCKET_STATE,
  /** A write obeys the newest versioning state that a client has seen, or a later one. */
  BUCKET_SETTINGS,
  /** The audit invalidates the caches after the corruption of a table, and only then. */
  ACCURATE_AUDIT,
  /** A device that has applied all pages has a current listing, and learns of a write in time. */
  TENANT_CHANGES,
  /** A usage is that of a current state of the model. */
  TENANT_USAGE,
  /** No batch grows a counted tenant beyond its quota. */
  TENANT_QUOTA,
  /**
   * A webhook gets the events of exactly the model's writes, and their sequencers have their order.
   */
  EXACT_EVENTS,
  /** A webhook whose backlog has overflowed is told of at least as many events as it has missed. */
  REPORTED_DROPS,
  /** No row of a group names anything that was removed before the time that the group claims. */
  ERASED_NAMES,
  /** After the faults end, requests succeed, changes finish and garbage is deleted. */
  LIVENESS,
  /** Production code throws no unexpected exception. */
  NO_EXCEPTION
}
