# Blob repair and collection

## Problem
Four things make replicas differ: two-copy writes, missed deletes, a replaced node, and corruption. Repair must not lose a
live blob, nor bring back the 300 MB/s that overwrites delete.

## Options (reasoned, not measured)
- **Durable hints for each missed write.** Cheapest after a short outage, but a second mechanism beside the full copy that
  a new replica needs, with its own log and recovery.
- **Merkle digests.** They always differ while writes and deletes are in flight.
- **Plain union of indexes.** A node that was down for 30 s would hand 9 GB of deleted blobs back to both peers.
- **Copy only what two peers have.** Needs no tombstones, but loses a two-copy write when one holder rolls back.
- **Chosen: union with tombstones.** A slot moves only from absent to stored to deleted, so merging needs no order, and a
  tombstone is one bit in its batch's row. Hints remain only as an in-memory (peer, volume, lowest generation) that tells
  the peer to merge; a restart replaces them with "merge everything". The price is an index scan for each restart. The
  orphan sweep purges tombstones when all replicas take part in it.

The fence is checked after a write is indexed, not only when it arrives. A lister raises the fence and then scans, so
either it sees the write or the write is refused, and nobody waits for writes in flight. A membership change always adds
and then removes, even for a dead node, so "not in the map" always means that a copy may be discarded.

## Slow or overloaded?
A fixed timeout would turn overload into two-copy writes. A replica is slow only beside one that has answered: over 400 ms
and three times as long. Rough results, on a shared machine:
- SIGSTOP of a node at 3,000 writes/s first gave a worst write of 662 ms, because a second batch ran out its own 400 ms.
  Attempts now give up as soon as another has: 448 ms, and 35 ms for reads.
- Review found that a node with a full queue, refusing the same batch repeatedly, would have counted as slow. Refusals now
  halve the gateway's window and restart the clock. 768 MiB offered at once was stored with three copies, twice.
- It still happens that one JVM falls 400 ms behind the others: at load averages of 36 and 62 on 32 cores, two runs made
  1,587 and 10,207 two-copy writes, the second while the JIT was cold.
- A read of a blob in a volume that the gateway's map lacked waited for the next heartbeat, the likely cause of a 905 ms
  GET during a move. The read now refreshes the map.

## Generations
Wall-clock generations need no messages, but one clock jump would raise the fence above every future write. A counter in
the cluster map would stop gateways that have no coordinator from learning it. The counter therefore lives on the storage
nodes: a write below it is refused with the current value, and nodes gossip it. Long uploads and downloads take leases,
from their first 4 s tick, so short ones send nothing. References reach the nodes as hashes in a Bloom filter with a new
seed in each round, so an error can only keep an orphan for another round.

A later review found that the mark and sweep requests named no receiver. A wiped node and its successor share an address, and
the map can show both as live for about 3 s. In a round that began then, the successor would get both nodes' marks, keep only
the later set, and could sweep referenced blobs. This was found by reading, and never seen in a run. Both requests now carry
the node ID, as writes and comparisons do.

## Do the tests notice?
I removed nine rules, one at a time. Seven failed a test at once: the second fence check, fdatasync, the download lease, the
upload lease, aborting on a scan error, the generation bound of the sweep, and the missed-write hint. Ignoring local
tombstones when copying survived, and got a test that catches it. Removing the index sync before a segment is deleted
**still survives**: the tests cannot drop RocksDB's unsynchronized log, so only real power loss checks that line.

One test failed under load because it expected a deleted blob to be unreadable as soon as two nodes' live bytes were equal.
Both can still be in the grace period after a start, which keeps such blobs on purpose; it now waits for the same result.

## A review of every line
Reading found no way to lose an acknowledged blob, and two smaller defects. The notifying thread collected the current peers and
then dropped the hints of all others, so a hint added in between was lost, and a write could stay at two copies; hints are now
dropped by the thread that applies the map. An interrupt at shutdown made the scrubber or compactor report intact records as corrupt.

A run on three nodes with 13,500 overwrites, reads and deletes killed a node six times. It deleted the index twice, damaged every
segment twice (once together with the index), and deleted two segments once. No request failed, and 40 s after the load each node's live
bytes equalled the sum of the objects.
