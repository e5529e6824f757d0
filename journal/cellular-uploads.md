# Uploads that arrive one packet at a time

**Problem.** The benchmark's slow clients send bursts of 16 KiB, but a phone's packets arrive one by one. A probe sent four more shapes to one gateway, with 40 objects of 2 MiB each. This is the last of three rounds, on a busy machine.

| Shape | The gateway's CPU time for each, ms | Its control |
|---|--:|--:|
| **An upload in packets of 1,400 bytes, 4 ms apart** | 48, of which 4 are an idle gateway's | 10 |
| A chunked upload in chunks of 2 KiB | 11 | 10 |
| An upload that is dropped at 90% | 2.1 | 10 |
| A download that is reset after its head | 2.4 | 3.6 |

Each packet woke the event loop for one poll and one read.

| Option | Result |
|---|---|
| Stop reading for a time after a short read | Not built. It needs pauses of 100 ms and more, which would close the window of a client that speeds up. |
| **`SO_RCVLOWAT` of 24 KiB while that much of the body is missing** | Chosen. The kernel wakes the loop as soon as the bytes are there. |

The watermark never exceeds the missing bytes, less one TLS record, so the last byte of a write is read as early as before. It falls to 1 after a second, so the slowest clients still show the progress that protects them from eviction.

With `--scenario cellular-uploads`, the gateway took 0.47, 0.47 and 0.46 cores without the watermark, and **0.33, 0.32 and 0.30** with it. Fast uploads at the same rate took 0.26 to 0.31. The variants ran side by side, without TLS.
On loopback, the sender pays for the kernel's work on each packet. A real gateway still pays that itself.
