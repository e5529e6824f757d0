# The audit log

## Problem

Nothing recorded who had changed a key, a bucket or a node. The record must survive the loss of a machine, stay bounded, and add
nothing to object requests.

## Where it is stored

| Option | Result |
|---|---|
| Lines in each process's log | Lost with the machine, and spread over the fleet |
| Objects in a system bucket | Unbounded history, but not atomic with a key change, and the coordinators would depend on the data path that they manage |
| Part of the cluster state | It would survive all coordinators, but every node downloads that state and storage nodes rewrite it at each change. |
| Rows of the coordinators' state machine only | Chosen. A record is in the Raft entry of its change. |

Events are derived from the state changes, not from the commands, so a new command or a decision of the planner cannot omit its record.

## Changes that a metadata group commits

Retention, legal holds and a bucket's versioning and lifecycle settings cannot share an entry with their record. A record written afterwards is lost if the
gateway dies or the coordinators are down, so it is written first, and a refusal adds a second one. The price is that these changes
need the coordinators. Each event loop sends one batch at a time, of up to 1,000 events. Uploads that carry a lock are not
recorded: that would put the coordinators on the write path, and such an upload changes no existing lock.

## The bound

One ring would let a client that extends the retention of many objects evict the record of a key's creation, so each category has its own.
The first bound was 10,000 records per category. Clients choose object keys and CORS rules, so three categories could have taken
over 70 MB of a coordinator's 128 MiB heap. The bound is now 2 MiB of encoded records per category.
