# A restarted gateway

**Problem.** A gateway reported ready while its request path was still interpreted, and its first clients waited for class loading, the compiler and the connections to other nodes.

| Option | Result |
|---|---|
| JDK 25's AOT cache | Not built. It holds classes and profiles but no compiled code, and needs a training run for each build and JDK. |
| Always warm up | Not built. It would delay the restart of a whole cluster, when a slow gateway is better than none. |
| Seed the real cache with synthetic objects | Not built. The cache audit would find that storage lacks them, and replace the witness. |
| **Warm up on a private port, only while another gateway is busy** | Chosen. Writes stay in memory, and a quarter of the reads also go to the cluster. |

One of two gateways was killed and restarted under 60,000 requests/s of the main mix, on an otherwise idle machine with 32 cores. A second generator sent 3,000 reads/s to both.
Three runs each, alternating:

| | Before | With the warm-up |
|---|---|---|
| Read p99 in the worst second from readiness on, ms | 602; 148; 520 | 9; 9; 61 |
| Seconds with a read p99 above 50 ms | 2; 1; 2 | 0; 0; 1 |
| From the kill to readiness, s | 4; 4; 4 | 13; 13; 12 |

The warm-up served 178,000 to 190,000 requests. It leaves the clients for blobs and for metadata writes cold, as well as cache hits and HTTPS. The 61 ms were not traced.

## Warming up the real clients

The proxies for the metadata and blob clients left those cold, and gave their call sites the wrong type profile. The warm-up now runs the real clients, caches and codecs against an in-memory `RpcClient`,
with the same classes of scheduler, client wrapper and meters. It no longer needs the cluster, so it also fills the wait for storage [after a power loss](restarts.md#class-loading-and-fixed-waits).

- After a restart of everything, gateways reached the offered 27,000 requests/s about 3 s after they listened, instead of 5 s. Those runs also had AOT caches.
- A rolling restart showed no clear gain: the longest read after readiness was 106, 87, under 50 and 51 ms, and at most 85 ms before. About 45 methods are still deoptimized in the first second.
- The first stand-in returned random markers, and the cache audit reported a corrupt witness.
