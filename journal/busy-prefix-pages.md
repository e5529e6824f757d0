# Listings of a busy prefix

**Problem.** One witness slot validates all pages below a prefix that ends in `/`. So one write invalidates every page of a large prefix, and every listing of a shorter name such as `u/alice`. Each refill then scanned RocksDB.

| Option | Result |
|---|---|
| Slots for longer prefixes | Not built. A page's keys share a prefix of any length, so each write of the main mix would advance dozens of slots instead of four. |
| A conditional refill, answered by "unchanged" | Not built. It needs a new message and the same record of recent writes, and helps only the gateway that has the page. |
| **The storage node keeps such pages, and for their parent the key intervals of its last 16 batches** | Chosen. No message changes, and all gateways share the page. |

The gateway still misses, but its refill is a copy from memory. Pages of 1,000 keys beside 10 writes/s cost 0.8 to 1.0 times their control instead of 1.2 to 1.4, and prefixes without `/` 0.9 to 1.0 times instead of 1.2 to 1.4.

Older intervals merge instead of being dropped, so ascending names never invalidate earlier pages. With random names, a page lasts until one of its keys is written, or until 16 batches pass without a read of it.
A page is cached at its second scan, so that a listing of a whole bucket evicts no rows. A truncated page also depends on the key after it, whose deletion can end the listing.

**Tests.** `RangePagesTest` compares old and new snapshots with scans, also under eviction. The simulation has the mutant `RANGE_PAGES_SEE_WRITES`.
