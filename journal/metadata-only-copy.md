# A copy that changes only metadata keeps its blobs

**Problem.** Clients change an object's headers by copying it onto its own key, as rclone does for each modification time. That copy read and wrote every byte: 2 s for 256 MiB.

Back references have no counts, so no two rows may share a blob. A copy may therefore keep its blobs only if one mutation replaces the row of its source.

| Option | Result |
|---|---|
| A `PutObject` with the source's blobs | Not built. A rejected PUT queues its blobs as garbage, an old generation is fenced, and the previous row releases its blobs. Each of these paths would need an exception, and a missed one deletes live bytes. The mutation of the largest object would have 6 MB. |
| A new mutation | Not built. Conditions, retries, dates, locks and the right to overwrite would all need a second case. |
| **A `PutObject` without content, whose source condition says to take it from the stored row** | Chosen. The mutation names no blob, so no rejection can release one. |

The gateway does not know whether versioning is enabled. It tries if the source has no version. In a bucket with versions, the group returns `CONTENT_REQUIRED`, and the gateway copies the bytes.
With suspended versioning, the null version could keep its blobs too. That case is rare, and copies.

A multipart object keeps its ETag and parts, because its MD5 would take a read of all bytes.

**Tests.** `MetadataCopyTest`, and the mutants `KEPT_CONTENT_WITHOUT_VERSIONS`, `KEPT_CONTENT_NOT_RELEASED` and `KEPT_CONTENT_NOT_CACHED`.
The third exists because a gateway caches the object of its own PUT, which has no content here.
