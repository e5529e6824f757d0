# Slow transfers, idle connections and handshakes

## Timeouts

The idle timeout restarted only when a whole buffer of up to 896 KiB had been written, so a download at 10 KB/s ended after a minute. An upload ended likewise if one TLS record took that long.

| Option | Result |
|---|---|
| Smaller buffers | Not built. It only lowers the minimum rate, and costs fast clients. |
| The progress of Netty's write | Not built. The kernel wakes the writer only for each 64 KiB, and hides its own queue. |
| **The socket's acknowledged and received bytes** | Chosen. It costs one system call for each connection every 15 s. Downloads of 8 MiB at 6, 8 and 10 KB/s now complete, and so does `restic restore --limit-download 50` of five packs. |

A client that reads slowly from a large buffer, its own or a proxy's, opens its window only in bursts, and looks stalled in between. So a response may stall for 10 minutes.
In return, a stalled download can now be evicted at the connection limit. The manual's HAProxy had the same timeout of 60 s; its new value was not tested with a slow client.

These limits can still end a transfer that makes progress, on purpose: the 20 s of a gateway's shutdown, the eviction of the slowest transfers at the connection limit, and the expiry of an upload's session.

A download below 3.5 MB/s read 64 KiB from storage at a time. While under a quarter of the download budget is in use, it now reads what its client receives in a second. In virtual time, 16 MiB at 1 MiB/s take 20 reads. The CPU time was not measured.

## Idle connections

Each connection counted 256 KiB of heap against the limit. Between two requests it holds no buffers, so it now gives that permit back, and takes one with its next byte.
A connection without a valid signature keeps its permit, so that strangers get no more connections than before.

A gateway with a heap of 512 MiB, whose limit was 2,048, held 12,000 idle TLS connections and served two requests on each without a rejection. Each of the last 9,000 added 3.0 KB of live heap and 14 KB of resident memory.
Beside 10,000 mostly idle connections on two such gateways, no request was rejected, and the others' read p99 was 9.0 ms against 3.7 in one run on 4 shared cores.
The machine's limit of 20,000 file descriptors allowed no run with 200,000.

An idle TLS connection can hold one incomplete record inside the TLS library without a permit.

## Handshakes

| Option | Result |
|---|---|
| Netty's executor for delegated TLS tasks | Not built. With BoringSSL, the signature would move only if the JDK computed it. |
| **Accept on other event loops, and move the connection after its handshake** | Chosen. Moving connections already existed. A test completes a handshake while every request loop is blocked. Beside 800 resumed handshakes/s on 4 shared cores, with the generator, the others' read p99 was 20 ms against 9 in one run. |

With two gateways, 48% of new connections resumed their session, because each gateway had its own ticket key.

| Option | Result |
|---|---|
| Derive the keys from the cluster's credentials or the certificate's key | Rejected. Whoever gets that file could decrypt all recorded TLS 1.2 sessions. |
| Keep them in the coordinators' state | Rejected. That state is on the disks of all storage nodes. |
| **The coordinators' leader draws them, and gateways poll** | Chosen: 100% of 4,826 connections resumed. After a rotation or an election, gateways differ for up to 30 s, which costs only full handshakes. |
