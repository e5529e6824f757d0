# Leadership on a slow machine

[The coordinator's decision](slow-nodes.md) has replaced this rule.

## Problem
On a fleet of virtual machines, a leader that lost half its cores to the host stayed the leader beside two healthy followers. Its write p50 was 223 ms against 73.
The rules for a lagging log or state machine need a backlog of 300 ms, which a machine that is only twice as slow does not build.

## Which signal

| Signal | Result |
|---|---|
| The mean lateness of the failure detector's timer, which every process already has | **Built, and removed.** It passed the simulation. But with a real leader on one core beside three busy loops, nothing handed over in 35 s; the followers' cores were busy too, so that one run is weak evidence. In the logs of a 96-machine run, no storage node was over 1.5 ms late, and two were 0.2 and 0.4 ms late at 10 to 35% stolen time. The two slowest machines logged no value while they were slow. My explanation, not traced: a thread that mostly sleeps gets a core first. |
| The time that the process's threads wait for a core | Not built. It was above their CPU time on the whole fleet at the peak, and a leader's own load raises it, so the leadership would circle. |
| Stolen time from `/proc/stat` | Chosen. In that run, in windows of 4 s, two storage machines lost 31 to 62% of all their cores' time, two lost 10 to 40%, and the median machine about 5%. |

The share is relative to the time that the machine needs, so that it does not fall when the machine stops leading. A demand below a quarter of the cores counts as a quarter.

## Against flapping
The leader leaves at 40% and twice a follower's share, and returns at 25%. Only the preferred replica leaves, so two groups do not follow each other from node to node.
If it leaves again soon after its return, it first waits 12 s, then 48 s, and at most 13 minutes.

## Tests and limits
`SlowLeaderTest` sets the measured share in the simulation, and `StolenTimeMeterTest` supplies the lines of the file. **No test has run on a machine with real stolen time,** so the gain in latency is not measured.

The signal does not see other processes of the same machine, a container's CPU quota or a slow network. The follower then leads two groups, because the planner follows the placement.
Witness shards and new blobs stay on the slow machine.
