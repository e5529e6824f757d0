# Corruption that outlived its witness

**Problem.** A validation raised an entry's `asOf` to the witness's `highWatermark`. After a table had lost a write, the stale entry looked newer than that write,
so every later witness accepted it until an audit sampled it. An excessive `highWatermark` also hid future writes. Both cases of `CacheRenewalTest` fail on 3bcbf40.

## Options

| Option | Verdict |
|---|---|
| Never renew an entry | Not built. Nothing could outlive a witness, but a cold table would reject every entry fetched before the change log's 4 million hashes, even the hottest. |
| Storage keeps per-slot maxima of the records that leave the log | Not built. It would remove both the floor and renewals, at the price of a replicated table of 32 MiB with random updates on the write path. |
| Compare digests with storage regularly | Not built. Stale answers pass between two comparisons. |
| **Two versions in an entry** | Chosen. Markers are compared with the version from storage, and only the floor with the renewal. An entry grows by 8 bytes. |
| **A checksum for every 8 slots, verified at each access** | Chosen. It also covers the floor and `highWatermark`. A table grows by 2 MiB. |

- A renewal uses a version that the gateway saw commit before it sent the validation, so no number from a witness is ever stored.
- Until its replay is complete, a witness includes the floor in its markers. Otherwise a renewal would substitute for records that it is about to read.
- Checksums are in a separate array. Check bits inside a slot would miss a lost store, which leaves an old value with valid bits.

## What remains

A stale entry outlives its witness only if the table was wrong with matching checksums, the lost write is older than the successor's table, and no audit sampled
a stale entry in all that time. Per-slot maxima in storage would close this. It is why an audit still invalidates the group's entries. The simulation never fills
the change log, so removing that invalidation now violates nothing in 2,000 seeds, and the rule is listed as redundant.
