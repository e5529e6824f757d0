# Large clusters before 4826e5d

These runs have not been repeated since [those builds](scaling.md#builds-of-the-published-figures), in which an abandoned write could undo a later one. Their checker did not count that; it happened 113 times in the fault run.
The machines and the unit are those of [the manual](../docs/scaling.md).

## Bucket affinity

With one bucket of 100,000 objects and 1,536 connections per generator, and three gateways per bucket, 1 unit served 73,000 to 82,000 requests/s,
4 served 286,000 and 16 served 965,000. These were saturation runs of 25 s: GET p99 was 250 to 370 ms, and single requests waited up to 19 s.

## 1,000 processes

24 metadata nodes with 48 groups, 768 blob nodes with 3,072 volumes, 192 gateways, 16 witnesses and 3 coordinators ran on 115
machines in three zones, most with 8 cores, and 48 more machines held the generators. The cluster formed 24 s after the start, and was healthy after 65 s.
It served **657,000 requests/s** with 12 gateways per bucket, and 235,000 with any gateway. No run has used 1,000 machines.

| Each process | CPU at 657,000/s, cores | Idle CPU, median | Threads | Sockets | Resident memory |
|---|---|---|---|---|---|
| Coordinator leader | 0.22 | 0.17 | 49 | 2,807 | 680 MiB |
| Metadata node with 6 groups | 1.9 | 0.14 (2.2% per group) | 137 | 1,191 | 2.6 GiB |
| Blob node | 0.18 | 0.013 | 60 | 418 | 330 MiB |
| Gateway with one event loop | 0.53 | 0.009 | 33 | 1,677 with clients | 1.7 GiB |
| Witness | 0.27 | 0.03 | 27 | 54 | 370 MiB |

Idle CPU is from the cluster of the next section, over 10 s just after its load. With 12 gateways, an idle metadata node uses 1.4% per group.

## Faults at 1,000 processes

The *large* cluster had 1,002 processes (774 blob nodes and 9 witnesses; otherwise as above) on 102 machines of 2 or 3 cores, 228 in all. With up to 23 JVMs
on 2 cores, it formed after 86 s and was healthy after 141 s. It held about 19 million keys, and 31 clients ran the main mix on 12 million of them at
16,000 requests/s in an open loop: 24 with 20,000 objects of the usual sizes each, and 7 with 1.67 million objects of 16 bytes.
The *small* cluster had 64 processes on 7 machines, and 3 clients with 2,000 requests/s. Each fault ran once.

Of 4.6 million requests, none failed and none had a wrong answer. The keys of the 24 clients were all verified afterwards. A client gives up an attempt after 2 s, and no
load balancer was used, so a gateway that is silent costs 2 s, or 4 s if the retry meets another one.

| Longest request, s | Small | Large, median client | Large, worst client |
|---|---|---|---|
| For comparison: no fault (small); one witness returning (large) | 0.1 | 0.7 | 2.5 |
| One witness killed | 0.2 | 1.3 | 3.2 |
| All witnesses killed | 0.3 | 0.8 | 2.6 |
| All witnesses return | 0.2 | 1.0 | 2.8 |
| A witness paused for over 30 s | 0.6 | 0.4 | 2.1 |
| Also four gateways paused for 30 s | 4.1 | 0.7 | 3.4 |
| They all resume | 2.1 | 0.6 | 2.2 |
| All coordinators killed, and restarted after 11 or 12 s | 0.2 | 1.2 | 2.8 |
| A zone cut off for 18 or 20 s | 2.1 | 3.2 | 4.6 |
| The same, for clients with no gateway in that zone | 1.6 | 1.5 | 2.9 |
| The zone is reconnected | 2.3 | 3.4 | **5.1** |
| A machine with 19 or 23 blob nodes destroyed | 3.4 (70% of its zone) | 0.9 | 2.1 |
| A machine with a metadata node and 7 blob nodes destroyed | not run | 0.5 | 1.4 |
| Their volumes are repaired | 1.6 | 1.6 | 2.8 |

The large cluster was half busy, but two of its machines were saturated and lost a fifth of their time to the hypervisor. Clients of the slow machines waited about 2 s
in nearly every interval of the first two minutes, whatever the fault. While the load started, on cold JVMs, one request took 21.7 s.

- **Zone.** The 17 groups that lost their leader and the 8 that lost their witness had new epochs 1.2 s after the cut.
- **Cold witnesses.** Storage reads rose by at most 4% in any second, but half of the requests were reading from storage anyway. The keys were spread over the shards.
- **Write flood.** 12 more clients offered 60,000 writes/s to one bucket, which began in one shard, for 18 s. It was split three times, took 54,000 writes/s, and answered
  323,000 attempts with `503 SlowDown`. No read was stale, and all 1.1 million keys were verified. The longest write took 17 s, and the longest request of another client 6.4 s.

## A zone of 100 processes

One machine of 32 cores ran 300 processes: 24 metadata nodes with 48 groups, 219 blob nodes, 48 gateways, 6 witnesses and 3 coordinators, with one network namespace
for each zone and internal TLS. Eight clients ran the main mix at 2,400 requests/s in all, with the 2 s attempt timeout from above. The figures are those of the worst client in each of three runs.

| Longest request, s | Clients with no gateway in that zone | Clients with a third of their gateways there |
|---|---|---|
| No fault | 0.2, 0.1, 0.1 | 0.1, 0.1, 0.0 |
| The zone is cut off for 15 s | 1.2, 1.2, 1.1 | 4.2, 4.1, 4.1 |
| It is reconnected | 1.5, 1.4, 2.0 | 3.6, 3.5, 3.5 |
| All its processes are killed | 1.0, 0.8, 1.1 | 1.2, 0.9, 1.2 |

No request failed or had a wrong answer. A reconnection needs spare CPU: at 8,000 requests/s, with 26 of the 32 cores busy, it cost 3.9 and **7.0 s** in two runs.
Idle metadata nodes used 1.7 to 2.6% of a core per group. [The journal](zone-loss.md#reconnection-with-300-processes) has every run.

## Repair

A lost node's volumes are copied in parallel to the least loaded nodes, up to four to each, so repair speeds up with the cluster until the volumes run out. Here one node with about 240 MiB
was killed in a local cluster on 8 cores, without load. `repair-rate` was lowered to 4 MiB/s, to stand for the disk or network of a full node. Three runs each:

| Storage nodes | Volumes of the lost node | Destinations | Repair time |
|---|---|---|---|
| 4 | 9 | 3 | 25 to 34 s |
| 12 | 12 | 5 to 7 | 16 to 18 s |
| 24 | 12 | 7 to 8 | 11 to 22 s |

A node with little data has only 12 volumes, which ends the gain early. A full node of 60 TB has 120.

At the default rate and under load, the small cluster above replaced 68 volumes with 307 MiB in 10 s. The large one moved 93% of its first machine's 278 volumes in 8 s. It
had replaced all 360 of both machines, about 600 MiB on about 170 destinations, after 31 s; the last dozen competed with the write flood.

## 10 and 100 million objects

Three storage nodes with 8 cores, a 4 GiB heap and 4 GiB of metadata cache each held every object. Objects had 16 bytes, and keys 38.

| | 10 million | 100 million |
|---|---|---|
| Disk for each node | 2.3 GiB | 10.1 GiB |
| Disk per object and copy, without 0.85 GiB of Raft logs | 158 B, half of it the last snapshot | 99 B |
| Resident memory after loading | 4.0 GiB | 8.4 to 9.5 GiB: the heap and the cache |
| Restart of one node, until ready | 1.7 to 2.7 s | 2.8 to 4.1 s |
| Restart of all with an empty page cache | 2.4 to 9.2 s | 3.7 to 4.2 s |
| Uncached LIST of 30 keys, p50 and p99 | 9.5, 18 ms | 11.4, 21 ms |
| Outage when a leader is killed | 1.0 s | 1.1 s |
