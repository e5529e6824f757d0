# An old disk that no running node recognizes

## Problem
A and B commit while C is down. A and the coordinators stop, and B starts from an old copy. C has seen nothing later, so B and C
elected a leader: 434 of 600 reads were wrong. The [rollback check](raft-lost-disks.md) treated silence as consent.
Reading the code showed a second hole: C's acceptance let B's generation advance, so after a while and another restart even A would accept B.

## Options
| A replica waits for | Result |
|---|---|
| Any one node, or a majority of its group | C is that node. |
| All other voters | Safe, but a restart while one machine is dead stops the group for good. |
| A leader elected without it | Nothing restarts after a power loss. |
| All other voters, or a quorum of observers | Chosen. |

Observers exchange generations with the node every second: a majority of the coordinators for a storage node, two storage nodes for a
coordinator. They answer from their identity files and need no leader, so a whole cluster restarts without a circular wait.

A waiting replica rejects appends as well as votes, because a paused former leader could otherwise regain a majority with it.
The generation stands still during the wait.

## What failed
Voters that the identity file did not remember were first asked at the next periodic report. Two tests that stop a peer right after another's
restart then hung. A replica now asks its voters while it opens. Five tests that restart a replica while a peer is down had no coordinator and now have one.

## What remains
- Observers know generations, not log positions. A copy as new as their last contact passes. That state equals an ordinary restart with one dead machine.
- Voters and observers count by address, so one that has lost its own disk accepts anything. That takes two lost disks.
