# Writes got 503 without a fault

**Found** in the documented limits (400 writers of one key: 1,105 of 5,486 PUTs), and by a model that checked histories (DeleteObjects calls on disjoint keys: 76 of 539). Both ran out of probes.

| Cause | Fix |
|---|---|
| The fence had two shared slots for each key, so thousands of keys in flight made unrelated keys stale. | A set-associative table of 131,072 hashes, which is exact until it evicts one. |
| Every DeleteObjects call wrote its attempt check to the bucket's empty key, where the checks made each other stale. | A check changes no object, so it has no stamp and bypasses the fence. A denied retry can no longer make another client's write stale either. |
| Only the oldest waiting write had a reservation. | Every write that was rejected twice has one. |
| A write that was only held back spent a probe on each round. | It repeats its stamp, and probes after 0, 100, 400 and 1,200 ms. The ninth byte of the prefix is a fifth probe. |

**Tests.** `WriteFenceTest` and `GroupWriterTest.needsAtMostFiveProbesWhileTheLeaderHoldsAWriteBack`. On real processes, 400 writers of one key got no 503 in 62,935 PUTs, the longest of which took 0.62 s.
The batch deletions got none in 2,280 calls; f76dcc0 got 106 in 128, on a machine that was busier then. With 96 connections that each delete 1,000 keys on one gateway, 101 of 770 calls still got 503; that had [another cause](queued-batch-deletions.md).

**Cost.** The fence takes 1.7 MB instead of 0.5 MB for each group that a node leads.
