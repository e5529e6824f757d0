# The documents contradicted each other, or promised less than the design

**Found by** a model that listed the promises of f76dcc0. The rule: the stronger statement stands, unless it cannot be kept or only misdescribes the design.

## Contradictions

| Statements | Resolution |
|---|---|
| A late write never follows a later one; the limits had two exceptions | The [lost FIN](lost-fin-after-proof.md) and the [forgotten retry](forgotten-retries.md) are fixed. A [hidden disconnect](hidden-disconnects.md) has no fix, and is a known issue. |
| A witness validates every read; a hedged read needs none | Description. The design asks for the witness before a *cached* answer, and a hedge bypasses the cache. |
| A read never waits for a pending write; it may wait as long as that write | Description. It waits only if the leader has failed and the write's outcome is unknown. Either answer could then break P2 or P3. |
| An authorized request runs to its end; a write is checked again | The second holds, and is the stronger one for a revocation. |
| An internal error ends the node; it fails only its request | Both hold: the second inside an S3 request, and the first outside. |
| A failed fsync stops the replica; it halts the node | Both hold: for metadata and for blobs. |
| Blobs go after 10 s; with many groups after up to 20 s | [Fixed](late-blob-deletion.md). |
| A new replica is complete before the old one goes; a silent voter goes first | The first holds for volumes. A group that kept a dead voter would need three of four votes, and stop if the new replica failed too. The removed voter has no write that the other two lack together. |
| Beyond one lost replica requests fail; the limits admit a loss | [Partly fixed](unobserved-old-disk.md). The rest is a known issue. |
| Two figures for a storage node's memory, and for a witness table | Description. A table has 34 MiB, and a storage node sets aside 44 MiB for it. |
| A PUT never waits for others' memory; it can wait 8.5 s | Both hold. The wait is for the disks. |
| A witness gives up load at 1.2 times the mean; only above 500,000 requests/s | Two mechanisms: the first moves ranges, and the second shards. |
| A revocation without a storage quorum fails; it is accepted | Both hold: the command exits with 1 because the change is not durable yet, and [gateways enforce it](revocation-through-storage.md). |
| Peak rates and release names of different commits | Each figure names its commit, and the [release has its own name](release-name.md). |
| Other storage classes get 501; they are stored as `STANDARD` | Description. Programs rely on the second. |

## Promises that a fix has narrowed

| Promise of f76dcc0 | Now | Why the former cannot stay |
|---|---|---|
| With versioning, each DELETE adds a marker | On a full disk, not to a key without a current object | It conflicts with "deletes continue" on a disk that [has no room for unlimited markers](deletes-on-full-disk.md). |
| A Version 2 URL gets 400 in three cases | In four | The fourth [let its holder change an override](version-2-overrides.md). |
| A stalled connection ends after 60 to 75 s | At the connection limit, earlier | Otherwise [stalled clients lock out all others](connection-limit.md). |
| Downloads never wait for memory | They do not wait, but a very large one can get `SlowDown` | Their blob references [could exhaust the heap](large-read-responses.md). |
| `credentials rotate` needs only the last step on all nodes | Its last step also needs this release on all nodes | An older node [keeps connections of the old key](connections-after-rotation.md). |
| The rclone commands copy every object | The check names the keys that rclone cannot copy | rclone [maps keys to paths](migration-recipe.md). |
| A shed write gets `SlowDown` | An SDK's gets `ServiceUnavailable` | `SlowDown` promises that the write did not apply, but the request [may be a repetition](reused-invocation-id.md). |
| A restarted node always starts after a power loss | It waits if it ran on alone while a peer is still down | Such a disk [equals an old copy](unobserved-old-disk.md). |

Every other limit that admits a loss or a wrong answer is a row of the README's known issues.
