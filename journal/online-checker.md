# Checking every answer at full speed

## Problem
The headline figure counts only correct answers, at 400,000 requests/s over up to 20 million keys. The checker shares the
machine with the cluster, so it gets a microsecond or two per request. It must raise no false alarm when requests time
out, and must still catch a read that is stale by one version.

## Options
| Option | Cost | Outcome |
|---|---|---|
| Record the history and search for a linearization afterwards | 170 bytes per attempt, so 4 GB a minute; the search is exponential in concurrent writes | Not built. `chaos` still writes the history, for an independent check. |
| A lock and a list of timed writes per key | Objects per key: gigabytes of heap to trace, and a contended lock on the hottest key | Not built. |
| One writer per key, and the key's state in one `long` | 24 bytes per key with the ETag; one volatile load for an ordinary read | Chosen. |

With one write in flight per key, the writes have a known order, and linearizability reduces to two bounds: the version
acknowledged before the read was sent, and the version issued before it ended. PUTs are odd and DELETEs even, so the state
needs no list of operations. One more bit, "a finished read saw this version replaced", gives monotonic reads, across all
clients of the process. The price is that two writers never race on a key; that is left to the simulation.

## Unknown outcomes
A timed-out attempt may take effect at any later time, also after its retry and later writes were acknowledged.
- Dropping such a key from the checks is sound but blind exactly where faults strike: in a `chaos` run of a few thousand keys, one gateway pause would remove hundreds.
- Permitting the attempt's value for ever hides every later stale read of it. For a DELETE it would hide every lost write of the key.
- Chosen: each attempt may take effect once. Two reads separated by an acknowledged write need two attempts. The checker keeps the
  pairwise disjoint windows that it has seen, and reports a violation when they outnumber the attempts. It does not narrow a
  window by intersection: with two attempts and reads that finish out of order, that could assign a read to the wrong attempt and raise a false alarm.

My first design raised the lower bound to the pending version once a read had seen it. On paper that gave a false alarm: an
abandoned PUT's version number is reused by the next PUT, so the read may have seen the old attempt and not the pending
write. Recording only that the *acknowledged* version is gone is true in both cases.

A late write is linearizable, so `bench` only counts it. The design promises more after a long gateway pause, and `chaos` fails P5 on it.

## Identifying a version
A version header in the body does not help HEAD, LIST or a 304, and user metadata is absent from LIST. The ETag is in all
four, and equals the MD5 on Tessera, MinIO, SeaweedFS and Garage. Computing it for each LIST entry would cost about
30 x 10 us x 8% = 24 us per request, so the table stores the ETag of the acknowledged version.

I assumed that other versions would be rare enough to hash on demand. They are not: under Zipf 0.99 the hottest keys nearly
always have a write in flight, and the first JFR profile had 29% of its Java samples in `MessageDigest`. A direct-mapped cache of 65,536 recent
ETags, filled by the writer, left MD5 at 5% of all CPU, all of it for PUT bodies.

## Evidence
`BenchTest` runs the generator over sockets against a fake store with 11 planted defects, and each is reported as the
expected kind. The same fake, with 10% of writes getting a 500 or a disconnect and taking effect at once, later or never, gives
late writes and no violation. Five-second runs against the three peers gave no violation.
