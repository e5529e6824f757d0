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
| Writes and lifecycle scans continue with one storage node down | If the other two clocks differ by over 5 s, scans wait, and a gateway that starts then refuses writes | Either clock could be wrong, and [start a retention period in the past](period-start-times.md). |
| A write gets 503 for contention only beside hundreds of writers, or with a long round trip | LWP, a page of the gateway's own origin and a client behind Squid get it sooner | They [take further probes for a response](probe-read-as-success.md). |
| A rejected write gets its 4xx, such as `ExpiredToken` | An SDK's gets 503 if an earlier attempt may have applied, or beyond the budget of its access key | A 4xx promises that [no attempt applied](unchecked-retries.md), and recording that [must not block other changes](denied-retries.md). |
| On full disks, a PUT gets 507 and deletes continue | Beyond a rate, an SDK's PUTs and its deletions of missing keys get 503 | Each stores a row, and those [could use up the reserve](call-rows-on-a-full-disk.md). |
| Deletes continue until a write to the disk fails | They stop at 4 MiB, if another program takes the reserve | A failed write [stops the reads too](reads-on-full-disks.md). The 503 is a known issue. |
| An SDK's DELETE or bucket change has no total timeout | It has 4 minutes | A slower attempt [could outlast the row of its call](slow-attempts.md). |
| CreateBucket is limited only by the 10,000 buckets | Also by 1,024 former IDs of a name, and 50,000 in all | Each is kept for 35 minutes, so that [a retry finds its call](forgotten-retries.md). |
| The blobs of deleted objects go after 10 s | A node that has missed the deletion first scans all references | The tombstone may be [from an abandoned history](abandoned-tombstones.md). |
| `bucket lost-objects` lists all objects with lost blobs | Of those that a recovery has revived, one blob for each 4 KiB of a node's heap at a time | The node [holds that list in memory](revived-references.md). |
| A range moves in the background, also with one replica down | Its move can throttle the group's writes, and waits while a voter is down and another is an unverified copy | Otherwise it [never ends](endless-range-copy.md), or [copies a wrong row](move-from-diverged-leader.md). |
| A ready gateway has a route for every key | It had one within the last 5 s | Otherwise [each move can make it unready](readiness-during-moves.md), although its requests only wait. |
| Decommissioning one of two failed nodes releases their volumes | Both must be decommissioned, unless the other one starts or is superseded | The other node may have [the last copies](last-blob-copies.md). |
| `node decommission` needs no storage quorum, and replaces a down node at once | Without a quorum it exits with 1 and takes effect later. It waits for a node that fails during its handover. | Its success [did not survive a rebuild of the coordinators](false-drained.md), and [the node may have the last copies](drained-before-handover.md). |
| Retention, versioning and lifecycle changes need no storage quorum | They need one | A storage quorum [saves the position of their audit records](commit-marks.md). |
| The audit log keeps the newest 2 MiB of a category | It evicts from the key or operator that has the most | One key [could evict the records of all others](audit-eviction.md). |
| `group restart` gives each key an owner | For moves from before `upgrade finalize`, the operator may have to choose it | The former rule [could erase the later owner's objects](restart-before-finalize.md). |
| Every operation works while releases are mixed | Until `upgrade finalize`, no version expires, and a self-copy and CreateBucket with object lock get 503 | The former commands [let replicas diverge](upgrade-replay.md), [undid writes](self-copy.md) and [lost the lock](locked-bucket-creation.md). |
| A copy onto its own key never undoes a concurrent write | CopyObject never does; a copy in parts needs `If-Match` | f76dcc0 did not keep it either. The completion is [a later write of its own](self-copy.md#a-copy-in-parts). |
| An unencoded `+` is a plus | In `x-amz-copy-source` it is a space, with two exceptions | Clients that rely on Amazon S3's rule [copied another key](copy-source-plus.md). |
| Listings show whole seconds | ListObjectVersions shows milliseconds | A restore to a point in time [omitted files](version-listing-times.md). |
| Only the sizes of headers, forms and XML bodies are limited | So are the [names in `SignedHeaders`](signed-header-memory.md), the [replacements of `${filename}`](form-file-name-expansion.md), and the [memory of parsed bodies](parsed-document-memory.md) | Each could exhaust the heap. |
| Removing any safety rule fails the simulation | Several new rules have no mutant | The simulation has [no disks, locks or comparisons of replicas](../docs/simulation.md#limits). Other tests cover them. |

The README's known issues list the promises that are still broken.
