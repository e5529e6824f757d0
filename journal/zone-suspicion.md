# Suspecting a zone

**Problem.** On 96 machines, a zone's cut cost [1.8 to 6.8 s](time-with-cache-pools.md#a-zone-is-cut-off). Each process found each lost node by itself, with a timeout that grows to 2 s on a starved machine and is 1 s for a node that it has never called.
After any failed or slow blob write, a writer also [probed the whole zone](outages-at-scale.md#open-causes): 25,000 connections for 100 gateways and a zone of 250.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. The margins were added because [starved clusters held elections](failure-detector.md#starvation). |
| A sample with a deadline | [Failed twice](zone-loss.md). New connections of an overloaded gateway miss any deadline. |
| **Sentinels on open connections, timed by round trips to other zones** | Chosen. Whatever delays this process delays those round trips too. |

A leader that works responds to its followers, and any member's response ends the check. So the rule only shortens the wait for a node that is silent together with its zone.

| Nodes of a zone of 256 that one writer calls in 5 s (`ZoneLossTest`) | Before | After |
|---|--:|--:|
| The zone is cut off | 256 | At most twice as many as for a zone of 32 |
| It returns | 200 | The same |
| One node fails | 256 | Under 32 |
