# Scaling out

The figures are in [docs/scaling.md](../docs/scaling.md). They are from d160b9a, except those for 10 and 100 million objects (94f9b0c with
BoringSSL). All work on separate machines, faults included, took 744 core-hours.

## Goals

| Goal | Result |
|---|---|
| 80% of linear over 16 times the cores | Missed: 77% with bucket affinity (91% at 8 times), and 31% without |
| 1,000,000 requests/s | Missed: 965,000, twice |
| 1,000 processes form in 2 minutes and serve 400,000/s | Met with affinity: 65 s and 657,000/s. Without it, 235,000/s. |
| Coordinator under one core | Met: 0.22 |
| Idle node under 2% of a core per group | Missed: 5.9%, measured 50 s after forming. Not profiled; each node answers 768 gateway polls/s. |
| Outage never over 5 s at that size | Met for single faults; missed when all witnesses return (15 s) and for a zone (29 s) |
| Not run | 1,000 machines; F1 and F2 at that size; partitions at that size; reading back all 100 million objects |

## Fixed before the large run

Both came from reading the coordinator while planning the run, so neither has a figure of its own.

- **A random bucket ID is a random group.** With as many buckets as groups, about a third of the groups would be idle and some would hold three.
  The coordinator now draws the ID from the range of the group with the fewest buckets.
- **The cluster formed 500 ms after the last arrival,** and only the groups of that moment get key ranges. On 100 machines that would be a
  matter of luck. A longer delay slows every local start and is still a guess, so `expected-storage-nodes` states the number.

## Choosing the unit

| Unit | Server cores | Requests/s |
|---|---|---|
| 3 storage nodes and 4 gateways of 4 cores, 3 generators | 30 | 56,000 to 65,000 |
| 3 storage nodes and 3 gateways of 8 cores, 3 generators | 52 | 76,000 to 81,000 |

I expected the second to reach 100,000. Its machines were half idle, and 2,048 connections gave no more than 1,024, so I take the tunnel
to be the limit; I did not measure it by itself. On a gateway, the tunnel used as much CPU as the JVM. The large machines were chosen
only because fewer of them are needed.

## Fan-out

With the small unit, four units reached 76% to 85% of linear through any gateway and 92% with affinity, so I expected about 70% at
sixteen. It was 31%. CPU per request rose from 210 to 550 µs, and at the witnesses from 3 to 22 µs, which suggests that a batch had
shrunk to about one read. Design section 9 assumes 200 gateways that are bound by bytes, and says nothing about this.

The closed loop makes it worse. The generator picks gateways at random, so its connections collect at the slowest one. With 1,536 connections per
generator, throughput fell from about 400,000/s to 275,000/s as two gateways approached 20,000 sockets, and `accept` failed with `EMFILE`: the gateway's connection limit
follows its heap and ignores the limit on open files. A balancer with `leastconn` would avoid both; none was used.

Options that were not built: one validation message for each witness instead of each group; longer batch intervals as the peers grow;
gateways that forward to an owner. Affinity in the balancer needs no code and also restores the hit rate, so the manual recommends it.

## Open defects

- **Witnesses that return together.** `WitnessPlanner` gives every shard without a witness to whichever have registered. One JIT-cold
  process received most of the 48 shards, and one bucket queued for 15 s. Balancing by count moves one shard per source and second, and the
  coordinators were killed 15 s later, so it still had 35 shards when it was paused. It should wait a few seconds for more witnesses
  while storage nodes host the shards, and move several shards per round.
- **A lost zone.** 28 epochs opened in the first second, each in at most 143 ms, so failover was not the cause. Throughput fell to 231,000/s
  for 5 s, and again to 160,000/s when the zone's cold gateways returned. The surviving two thirds had 8% of headroom, and 23,809
  attempts reached the client's 15 s timeout. I did not repeat it at a lower rate, so overload is the likely cause and not a proven one.
- **Volumes never stop moving under write load.** About 5 of 3,072 were moving at any time. With 20 MiB in a volume, byte
  balancing reacts to noise; it should ignore differences that are small against the capacity.
