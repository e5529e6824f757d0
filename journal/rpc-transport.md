# The RPC transport

**Problem.** One transport carries validations (latency), Raft (order) and blobs (bandwidth). The witness protocol reads
a closed connection as a dead peer, so the transport must not close connections on a peer that is only slow.

## Decisions

- **One buffer and one flush per event loop iteration.** Frames are encoded straight into the pending buffer. A frame
  that spans reads is copied once, into a buffer of its final size; Netty's cumulating decoder would copy it on each growth.
- **One timer per connection,** set to the earliest deadline, or to 250 ms if that is sooner. It expires calls only after a further pass over the
  sockets, so that a local GC pause does not time out calls whose responses have arrived.
- **Close a connection only if it loses packets.** After a partition, TCP's backoff can keep a connection silent for about as long again. Closing a
  connection whose calls time out fixes that, but fails every other call on it, and turns overload into failure. The first design therefore opened a
  replacement and switched once that had authenticated, which [fed handshakes to overloaded servers](reconnection-storms.md). The kernel's retransmission count now decides.
  Connection attempts last 500 ms, which is less than the kernel's first SYN retransmission; this limits the round trip between nodes to below that.
- **One shared key.** It is the HMAC secret of the handshake and the key of a self-signed certificate for mutual TLS. A CA
  with a certificate for each node would allow revoking one node, but every node holds all access key secrets anyway.
  The certificate is encoded in memory, because the JDK has no API for it and Bouncy Castle would be a large dependency for one call.
- **TLS only off loopback.** On loopback the handshake still authenticates both sides.

## Figures

Rough: one run on a shared machine at load 40, client and server in one JVM with one event loop each, process CPU time.

| Traffic | Plain | TLS 1.3 (JDK) |
|---|---|---|
| 22-byte echo, 1 in flight | 35,000/s, 26 µs | 19,000/s, 50 µs |
| 22-byte echo, 64 in flight | 702,000/s, 1.3 µs | 386,000/s, 2.1 µs |
| 1 MiB upload, 4 in flight | 1,095/s, 1.1 ms | 324/s, 2.3 ms |

A call costs 1.3 µs and a wake-up with its system calls 25 µs, so batching above the transport matters far more than the
transport's own code.

## BoringSSL

Between machines, at 70% of peak load, killing a witness stalled reads for 0.7 to 1.6 s although the new epoch opened in 60 ms. The
standby witness was JIT-cold, and each JDK handshake took 100 to 200 ms of its one event loop. With `netty-tcnative` the stall
was 0.45 to 0.65 s, and 1.1 s once. A throughput gain of 8% in the first pair of runs did not repeat (+2%, -8%).
