# Date conditions took earlier content for the current object

**Found by** two models that tested the clients, on f76dcc0.

**Symptom.** After two PUTs in one second, or after the latest version was deleted by its ID, `If-Modified-Since` gave 304 for content that was gone. `If-Range` and `If-Unmodified-Since` let a download mix two objects.

**Cause.** An HTTP date has whole seconds, and a key's `Last-Modified` falls when an older version becomes current.

**Fix.** When an object becomes current, `DateConflicts` stores in it the latest time of the key's earlier content, if that is not in an earlier second. Date conditions then count it as modified in the second after that time,
and GET and HEAD send that date once its second has ended. A deleted object has no row, so up to 65,536 rows of each group keep the times of recently modified ones by key hash. A read by a version ID other than `null` ignores the conflict.

| Option | Verdict |
|---|---|
| Give each overwrite the next second | Not built. A busy key's time would run ahead without bound, and with it its retention. |
| Treat every equal date as modified | Not built. No revalidation by date would get 304. |

The first version kept sending the object's own date, which no condition matched any more. A model that tested the upgrade showed that the AWS SDK for Java 2.29 then never resumes a download.

**Tests.** `DateConditionTest` and `DateConflictsTest`. Both scripts that showed the bug now get the new object or 412.

**Later.** A move did not carry the times of deleted objects, and a pending write could get a date that had been sent. [A date limit in the log](pending-write-date.md) replaced the rows `D` and the gateway's clock.

**Cost.** `ObjectRecord.replacedMillis`, `Batch.ordersTimes` and the rows `D`, in wire version 3; earlier writes have no protection. A PUT of a new key reads one more row, and a gateway does not cache a write with a conflict.
Neither was measured. An object with a conflict, which includes one whose delete marker was removed, has a later `Last-Modified` than its listing shows. For up to 2 s after the conflict, the date that it sends matches no condition.
