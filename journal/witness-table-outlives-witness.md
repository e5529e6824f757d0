# A wrong witness table outlived its witness, and an epoch change dropped an audit

**Found by** the models that added the checksums ([earlier entry](witness-corruption.md)). It has been seen only with forged checksums.

**Symptoms.**
- A table that had lost a write renewed the stale entry. A successor whose history began after that write accepted the entry on that renewal.
- An audit whose refill or validation met an epoch change ended without a result.

**Fix.** An entry is valid only if storage returned it at the floor or later. An audit starts again in the current epoch for up to 10 s, unless the range has moved or was invalidated.
It reports nothing if the new witness's floor is above the hit, because that witness cannot know of a write in between.

**Tests.** `CacheRenewalTest.rejectsAnEntryWhoseLostDeletionIsOlderThanTheSuccessorsTable` and `CacheAuditTest.continuesAnAuditInTheNextEpoch`. Both fail without their fix.

**Cost.** After a failover to a table with a short history, each older entry is refilled once, however hot it is. To age the caches within seconds, both builds had a change log of 16,384 hashes instead of 4 million.
They ran `bin/measure-cold-witness --objects 100000 --rate 3000 --threads 2 --rounds 2 -- --cores 4 --memory 6GiB` once each, on a busy machine. No request failed, and there was no violation.

| Extra storage reads, worst second of the first round | With renewals | Without |
|---|--:|--:|
| One witness killed | 15% | 30% |
| All witnesses killed | 15% | 24% |
| They return | 66% | 61% |

The second round started from a baseline of 1,400 to 2,300 reads/s in both builds, and shows no cost.

With 20 million keys on an idle machine of 32 cores, the target of 5% is missed. No run had a violation, and the longest outage was 235 ms.

| Extra storage reads, worst second | One witness killed | All killed | They return |
|---|--:|--:|--:|
| f76dcc0, before the fix; three runs whose exact command is lost | 2.8 to 4.9% | 3.1 to 4.1% | |
| 40796da1, alternating with those; two [ended early](cold-witness-early-end.md) | 11.0 to 13.7% | 5.2% | |
| 40796da1, three rounds of a later run, without aging | 2.5 to 4.7% | 3.4 to 4.6% | 1.3 to 5.8% |
| 6b383552, one round | 3.3% | 3.9% | 4.4% |
| 6b383552, after `--aging-writes 4500000`, with skewed reads | 1.4% | 2.5% | 16.6% |

The later runs did not reproduce the 11.0 to 13.7%. Trusting a renewal would meet the target and restore the bug, because only storage can confirm an entry below the new floor.
`AgedCacheTest.keepsRenewedEntriesThatAreOlderThanTheNewTable` counts the storage reads, and is an expected failure.

**Two attempts** made that test pass, and were dropped. Both ran only in unit tests.

| Attempt | Result |
|---|---|
| Accept an entry that was renewed at or after the floor | A deleted object is served: `CacheRenewalTest.rejectsAnEntryWhoseLostDeletionIsOlderThanTheSuccessorsTable` fails. |
| Refill an entry on a hit once it is older than half the change log | No stale read, but the refills now occur without a fault. With each key read four times during the log's span, storage got 800 of 2,400 reads instead of 25. |

The second cannot be tuned to the target: keeping every entry above any future floor takes one storage read per entry during each span of the log, which is more than 5% for any key that is read fewer than 20 times in that span.

**Three more options** were only estimated, and none was built.

| Option | Estimate |
|---|---|
| Before a planned change, raise the old witness's floor for a growing share of the keys | It refills only the keys that are read meanwhile. With the main skew, 30 s would lower 17% to about 10%. |
| A change log of four times the length | About 7%, for four times the replay, and a change of the log format |
| Copy the leader's standby table, which has the long history | It could meet the target. But that table serves whenever all witnesses are down, so a wrong table would outlive its witness again. A follower's table would not. |

**What cannot be fixed.** While a wrong table with matching checksums serves, it validates stale entries until an audit samples one. Take two histories: nobody writes a key, or a DELETE commits and the table loses it.
A gateway that has cached the key gets the same response in both, and must serve the entry in the first. Only storage or a second witness can tell them apart, so every read would have to ask one of those,
and the witness would no longer validate anything. `CacheAuditTest.servesNoStaleEntryForAWitnessThatHasLostAWrite` is the expected failure.
