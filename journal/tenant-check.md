# An independent check of tenants

A model that had written none of the [tenants'](tenants.md) code listed the promises of [their manual](../docs/tenants.md), read the code behind each, and tried to break it with boto3 and signed requests.
The clusters had 10 processes on 4 cores of a shared machine. The reference was `ListObjectVersions`, `ListParts` and `HeadObject`. The scripts were not kept.

## What was wrong

**The early quota check refused writes that fitted.** It read the tenant's usage, and then the size of the object that the write would replace. A deletion between the two reads left the old usage and no replaced size.
With a quota of 1,000,000 bytes and one object of 990,000, a PUT of 300,000 bytes to that key raced with its DELETE. No order of the two exceeds the quota.

| 180 races | 200 | 403 | 503 |
|---|--:|--:|--:|
| Separate reads | 130 | 42 | 8 |
| One query, `CheckQuota` | 179 | 0 | 1 |

The first run shared its cluster with another load. The cause of the 503s was not traced.
Reading the usage a second time was rejected: two writes of the key within the check would still give the wrong answer. The query reads both values from one snapshot, and replaces up to three reads.

**`tessera bucket tenants` blamed an unavailable gateway for the 501 before `upgrade finalize`.** Its client drops the body of a server error. It now names the cause.

**The guide** said that the example did everything in it, though it has no worker, billing or conditional write. It did not say that the example needs a new bucket, that a worker needs a request for each user,
that a page needs `encoding-type=url` to be valid XML for every key, or that a deletion in a bucket with versioning frees nothing.

## What held

| Promise | Test | Result |
|---|---|---|
| Each kind of write is listed, is counted, and wakes a waiter | PUT, form, copy, self-copy, tags, completion, batch deletion, delete marker, restored and deleted version, legal hold, an object named like its tenant, and expiry; with versioning off, enabled, suspended and locked, where each applies | 50 of 50 |
| A page reflects each acknowledged write, and counters are exact | Two runs of 14 writers on 6 tenants with 7,500 and 4,500 older objects. Tenants were enabled under load, versioning was switched back and forth, and a storage node and a witness were each killed and paused. The second run began with a tenant in three groups, and had 12 splits. | 7,139 comparisons after a write and all final states were equal, without a 410 |
| Waiters survive faults | A range move, a killed witness, a paused witness | Answered within 0.5 s of the write |
| A wait ends early | The bucket is deleted; the gateway stops | 404 after 0.4 s; an empty page after 2.1 s |
| Quotas are exact | 100 PUTs of 30,000 bytes from 32 threads, under 1,000,000 | 33 stored; a form and a copy were refused |
| No quota refuses a retry or a deletion | boto3 repeats an applied PUT that filled the quota, with versioning; a deletion under a quota of 0 | The first version ID; success |
| A lost history gives 410 | A forced recovery from a replica that lacked 12 writes which the devices had applied; a recreated bucket | 410 for each token of a tenant with objects. The counts were then exact, and a quota was kept. |
| Upgrades | A 0.2.0 cluster with versions and an open upload; all nodes replaced in three steps | 501 or 404 from both releases before the finalization, and exact counts after it |
| A session sees only its user | Other and shorter prefixes, a repeated `prefix`, its own quota, the configuration | 403; of two prefixes, the first is both authorized and used |
| Odd keys and bad input | Empty segments, NUL, U+FFFF, 1,024 bytes; 47 odd or malformed queries and documents | Exact; a clear error or a correct page, and no 500 |

A retry from an unknown client with a UUID gets 503 in a bucket with versioning, with or without tenants. That is the rule for [unverified IDs](retry-owner.md).

Not tested: the targets for speed and for 100,000 waiters, cache pools, a forced recovery during a move, and a purge that overtakes a device under faults.
