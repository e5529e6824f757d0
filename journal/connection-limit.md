# Trickling clients kept all connections

## Symptom
A model that checked the promises saw new clients get `SlowDown` for 20 s at the connection limit, while `status` was healthy. A client that sent a
byte each minute kept its connection for ever, also without a key.

## Cause
Every received byte restarts the timeout, and nothing gave up a connection for a new one.

## Fix
At the limit, and only there, a new connection evicts another, in the order that [Security](../docs/security.md#resource-limits) gives. Only a request with a valid
signature makes progress, and only the time in which the gateway waits for the client counts. So a write that may be committing is never evicted.
Connections that only wait for their 503 no longer count toward the limit.

| Option | Result |
|---|---|
| A minimum rate for every upload | Not built: it fails slow phones while there is room. |
| Evict busy connections in turn | Not built: a flood without a key would displace established clients. |
| Give every new connection 3 s to authenticate | Not built: clients that reconnect would keep 2,048 slots with 700 connections a second. That time applies only while they hold at most 1/8 of the slots. |

## Test
`ConnectionLimitTest` and `ConnectionLimiterTest`. On real processes, with a limit of 2,048, the tricklers reconnected after 0.2 s. An upload of 2 KB/s finished in all eight runs.

| Tricklers | New clients served before, of 30 | After |
|---|--:|--:|
| 2,047 unsigned forms | 0 | 30 |
| 2,500 unsigned forms | 0 | 30 |
| 2,047 signed PUTs | 23 | 30 |
| 2,500 signed PUTs | 3 | 30 |

## Cost
At the limit, a client can lose an idle connection just as it sends a request, or a stalled upload, and must retry. The holder of a key can still occupy every connection with requests that make progress.
Each request takes a few uncontended locks, whose cost was not measured.
