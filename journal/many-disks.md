# Many disks in one node

## Problem

A node had one data directory. With 12 disks behind it, one failure cost the whole server, and any I/O error halted the process.
The risk of a change is the usual one here: an empty or old store that counts as a copy, after which the last real copy is dropped.

## Options

| Option | Result |
|---|---|
| Each disk registers as a node of its own | Not built. Failure, draining and placement would come for free, but an address identifies one machine in the rules for superseded nodes and blocked volumes, a cell needs its volumes on the nodes of its group, and 750 servers with 24 disks would have 18,000 of the 20,000 allowed nodes. |
| One index for all disks | Not built. Its lock and its failure would be shared, and a disk could not be read without it. |
| Copy a volume between two local disks | Not built. It needs a second protocol that switches stores under writes, and reads the disk that is suspect. |
| A store for each disk; a volume changes its disk only by rejoining | Chosen. |

A failed, full or draining disk all end in one step: the node marks the store as lost in its table. The coordinator makes the node incoming under a new membership, and only then does the node start another store.
The old store is treated like a removed node, so the existing handover is the only code that deletes from it, and only what all three replicas have confirmed. That also makes a returning disk useful without any new code.
The price is that a drain copies over the network, and shows as degraded.

Three rules come from reading what protects the loss of a whole node:

- A lost store may have had the only copy of a two-copy write whose other replica has silently lost it. So all three replicas look up every reference before the volume counts as complete.
- A lost store counts as an unreachable holder, so an unreachable replica of the same volume is not dropped without an operator.
- A node without any usable disk is not readmitted unless another node can take its place. The first draft would have made every volume of a cluster of three nodes read-only.

## Labels

The node raises a generation in each disk's label once a second, and records it in its table, which the identity's own rollback check covers. The same write detects a lost mount, a read-only file system and a hang.
Each opening jumps to a generation above all earlier ones, so two copies of one disk cannot alternate. A store's directory has the disk's ID in its name, so a store that is still open cannot write to a swapped disk.
The node's own directory has no label and no table while it is the only one, so that case writes nothing more than before.

`shared-file-system` is off, because an unmounted directory is on the file system of `/`, and a first start could not tell it from a new disk. Turn it on only to test many disks on one.

## What failed

- A failed disk could not be unmounted. The log's open segments stayed open until a garbage collection. Only a real mount showed that.
- A thawed disk stayed `slow` for 60 s, because only a fast commit ends that state and an avoided disk gets none. With one empty commit a second, the cluster was healthy after 6 s.
- Added disks stayed empty. The target of writable volumes grows with the disks, but an earlier drain had left a surplus. The coordinator now creates a volume for a node with an unused disk.
- The first simulation mixed all faults in each run, and found 6 of 9 mutants in eight minutes: the reference check after one fault hid the damage of another. With a few kinds of fault in each run, it finds all 9 within 140 seeds.
- A test expected the blobs of three lost disks to be reported. The nodes restored the small ones from their caches.
- Found by reading: all RocksDB instances share one flush thread, which an index on a hung disk could hold. Each disk now adds threads. This was not reproduced.

## Runs

Three nodes with three ext4 loop devices each and a `metadata-dir` ran on 4 shared cores with `disk-timeout = 10s`. The client sent 600 requests/s of the main mix with objects of 2 KiB to 1 MiB for 230 s, without retries, and checked every response.
No request failed or was wrong, and the longest took 466 ms.

| Event | Result |
|---|---|
| The file system of a disk with 7 volumes was shut down | Three copies again after 21 s, 10 of them the timeout. No write had two copies. |
| A disk was frozen for 32 s | Its volumes moved. 284 blobs were written with two copies, because gateways avoid a node with an overdue call. |
| Another program filled a disk | Healthy throughout, and no write had two copies. |
| Two disks were swapped; one was replaced by an old copy | The swap needed nothing. The copy was refused, and rejoined after `disk add`. |

Without load, two of the three disks of every node were then unmounted at once. `status` reported 3,882 lost blobs, and none once one node's two disks were mounted again.

With a single directory, the three storage nodes used 1,151, 1,212 and 1,128 µs of CPU per request before the change, and 1,308, 1,059 and 1,191 after it (alternating; 2,000 requests/s with objects of 2 to 512 KiB, on 4 cores of a machine at a load average of about 30).
That excludes only a large regression.

## What remains

- Volumes do not move between a node's disks for balance.
- Each disk runs its own orphan round, so a node asks the groups once for each disk.
- The first seconds of a hang cost two-copy writes. A gateway would have to track overdue calls by volume.
- The simulation models the repair and the handover. `ManyDisksTest` runs the real ones.
