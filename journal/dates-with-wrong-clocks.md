# Dates that repeat when clocks are wrong

**Found by** models that reviewed the [date limit](pending-write-date.md), by reading the code.

**Symptom.** The date of a deleted object gave 304 for new content of its key in four cases. Entity tags were correct.

| Case | Cause | Fix |
|---|---|---|
| Two zones' clocks are set back by over a minute after the deletion | A group forgot dates that were over a minute old, or whose row had expired. | `DateHistory.deletedMillis` is the latest of those dates. Every new key is dated after it, and an adoption carries it. |
| A bucket is recreated while the clock of the coordinators' leader is over 2 s slow | The new objects' dates counted from that clock's time of the creation. | The gateway that finishes a deletion stores a bound of the bucket's dates with its former ID: a second after the agreed time or the date limit. |
| A bucket is recreated twice in a second, through gateways whose clocks differ | The second bucket's objects had dates up to a second ahead, which the third bucket's did not follow. | That bound is at least the bound of the name's previous ID. |
| A bucket's name is used again over 35 minutes after its deletion, and two zones' clocks are set back to before that deletion | The former ID had expired, and its bound with it. | The coordinators keep the latest bound of all expired IDs under `FormerBucketId.EXPIRED_NAME`, and every bucket's new objects are dated after it. |

| Option | Verdict |
|---|---|
| Date each new key after the date limit, less a minute | Not built. Any forward step of two clocks would then date all new keys in the future, also if nothing was deleted. |
| Record a gateway's time with a bucket's creation | Not built. It may be read before the previous bucket's last write. |

**Tests.** `DateConditionTest`, `DateConflictsTest` and `DeletedBucketDateTest`. The fourth case was not run on real processes.

**Cost.** `deletedMillis` in the state row and in `Adopt`, and `dateMillis` in `FinishDeletion` and `FormerBucketId`, in wire version 3. DeleteBucket gets 503 while no two storage clocks agree, as PUT does.
If two zones' clocks were ahead, and an object from that time is deleted, the group's new keys get that object's date as their `Last-Modified` until the clocks reach it.
The deletion of a bucket at such a time has that effect on all buckets, once its former ID has expired.
No node can tell this from clocks that were wrongly set back. Listings, retention and lifecycle rules use the time of the write.
