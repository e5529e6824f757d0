# Where the protocol differs from the starting design

The starting design's core (advance before proposal, quorum-confirmed validation, seal/fence/open) is built
as written. These points changed while writing it down as code. None of them was measured against the
original; they follow from reading, and the simulation checks them.

| Starting design | Built | Why |
|---|---|---|
| Deleting a bucket is an epoch change that raises the range's arrival version. | A close is an ordinary write that advances a slot for the bucket's state; every validation carries that hash as a third one. | A range holds many buckets. Raising its arrival version would empty the cache of a neighbouring bucket that serves 400,000 requests/s whenever someone deletes an empty test bucket. The slots live in a separate small table: in the key table, collisions with object writes would invalidate a whole bucket, because this term is not under the `min`. |
| "Undone if any part is not empty" (who undoes it is open). | The coordinator numbers attempts. A group's fence is (attempt, closed), ordered so that a reopen follows the close of the same attempt. Any gateway that meets a closed bucket helps. | A gateway can die between close and undo, and a delayed close can arrive after the undo. An ordered pair also merges trivially when a range moves. |
| 64-bit hashes. | 32-bit hashes. | A table has 2^22 slots, so the other bits were never read. Halves the change log that a cold witness replays. |
| The change log holds minutes of writes. | It holds as many hashes as the table has slots, or 65,000 batches. | After 2^22 hashes, 63% of the slots have been overwritten, so older records mostly change nothing, and the replay time is part of the failover. |
| One confirmation round serves all waiting requests. | Each storage node has its own sequence of rounds, numbered from one counter; an answer needs a majority of rounds that started after it arrived. | With global rounds, one group without a majority, or one paused node, holds up the next round for all. |
| The witness is named by its process incarnation. | The same, and a witness also remembers the highest epoch granted for each group, forever. | Found while writing the idle timeout of shards: a delayed duplicate of a grant would recreate an empty table for an epoch that already has writes. The leader's own node can be the witness, and its node ID survives a restart, so the incarnation cannot be the node ID. |
| Advances are pipelined. | One advance is in flight; proposals are pipelined. | An advance takes a tenth of a commit. With one in flight there are no gaps to handle except by ending the epoch. |
| The audit drops the group's entries in the auditing gateway. | The next `Open` raises all arrival versions. | A corrupt witness has also raised `asOf` on stale entries in the *other* gateways, where they would stay valid under a healthy witness. |
| The deadline is fixed on the group's clock. | The gateway never extrapolates: deadline = last *committed* clock it has seen + 5 s. Idle groups commit a tick every 500 ms. | Adding local elapsed time would bring the local clock back into the argument. |
| The coordinator's range map is a hint. | The coordinator has no range map. Gateways poll the storage nodes, and leaders decide moves. | The gateways must poll anyway for the clocks, and splits then work with all coordinators down. |
