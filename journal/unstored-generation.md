# A node acknowledged writes while it could not store its generation

Found by reading, in a search for other causes of a [frozen generation](frozen-generation.md). A test with real Raft replicas reproduced the acknowledgements; the loss was not shown on real processes.

**Symptom.** A node without file descriptors, or with I/O errors on `identity`, kept appending to its open logs. A copy from any time of that period had the current generation.

**Cause.** A failed write of the generation was only logged, and counted towards the exit after a minute.

**Fix.** After such a failure the node's replicas admit no message, until a generation is stored.

**Tests.** `UnstoredGenerationTest`.

**Cost.** The node acts as if it were cut off from its groups, for at least a second. A group with two such nodes is unavailable.
With the descriptors of all three storage nodes exhausted for 15 s, requests waited about 15 s, against 0.2 s on 4699ad66. With only the leader's, writes waited 3.3 s. That was one run each.

## What remains

A disk without space, inodes or quota is exempt. All disks can fill together, and their groups must then elect leaders, serve reads and commit the deletions that free them, so that refusal would never end.
A fix needs a generation that is overwritten in a preallocated file. It was not attempted. `followerWithAFullDiskAcknowledgesNothing` is an expected failure.
