# A contended write ran out of probes while its range moved

**Found by** the simulation, in one of 8,000 new seeds.

**Symptom.** A DELETE of a key that others kept overwriting failed after 0.3 s, without an effect. A client would get 503.

**Cause.** A request has five [probes](contended-writes.md), and the contention takes up to three. A move took more:

| Cause | Fix |
|---|---|
| The source rejects an old stamp before it reports the move, so the write probed for a group that no longer owned its key. | The gateway reroutes a queued write by the source's new epoch record. After two probes, it waits for that record. |
| The pacing started anew at the destination, where the first probes preceded the reservation of the key. | The pacing spans groups. After two probes, a write sends its old stamp until the leader has reserved the key, and only then probes. |
| The writes of one event loop with the same first version share a reservation, which the first one to pass removed. A move gives many writes the same first version. | The leader counts them, and keeps the reservation until all have passed. |

Which stamp passes is unchanged.

**Tests.** `ContendedWriteTest` simulates 32 writers of one key and four moves. Before, 1,601 writes failed in 100 seeds, and 15 with only the gateway's changes. Now none of 495,161 fails, in 300 seeds.
`GroupWriterTest` and `WriteFenceTest` have a case each.

**Cost.** After two probes, a write takes up to two more commits in each new epoch. A client that disconnects while it shares a reservation delays its key for 500 ms, as one with its own does.
Each epoch still needs its own proof, so a write that several changes of epoch delay in a row can use up its probes, and get 503.
