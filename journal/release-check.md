# Checking release 0.3.0

## A large write after a stall

**Symptom.** A script that sends four PUTs of one key in sequence, through two gateways, got one error before its fault had begun. In a loop on saturated cores, 1 of 268 such PUTs got `503 The write was delayed, and could have undone a later one`.

**Cause.** A body over 32 KiB can wait at its sender while a gateway stalls, so the gateway [subtracts a recent stall](write-order.md#what-the-simulation-found) from its arrival time. It cannot tell whether the request began before the stall ended, because the kernel dates only the last byte. The client's own previous write then seems to have overtaken it.

To confirm that, a gateway was paused for 0.9 s, a key was written through another one, and 100 ms after the pause the same client wrote it through the first.

| Second body | 503 |
|--:|--:|
| 100,000 bytes | 6 of 6 |
| 10,000 bytes | 0 of 6 |

**Decision.** It stays as KI-160. A shorter period after a stall [had undone 5 of 116 writes](write-order.md#measurements), and a lost write is worse than a 503. A fix needs the arrival time of a request's first byte, as from `SO_TIMESTAMPING`. That was not tried.
