# With many groups, blobs were deleted up to 10 s later than documented

**Found by** a model that listed the documents' promises, on f76dcc0.

**Symptom.** The manual said that the blobs of a deleted object go 10 s later. With 67 groups or more, that took up to 20 s.

**Cause.** To save CPU time, a leader drained its queue every 150 ms for each group of the cluster, and at least every 10 s.

**Fix.** Every leader drains its queue every 500 ms. A first change only described the delay, which weakened the promise.

**Test.** `GarbageDrainTest`, whose case with 256 groups fails without the fix.

**Cost.** Clusters with over three groups send more and smaller deletions, each of which costs a blob node an fsync. An [earlier build](fan-out.md#options) spent 2.7 µs of about 200 per request on that. It was not measured again.
