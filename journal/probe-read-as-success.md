# A probe was read as a successful response

**Found by** a model that tested the clients. LWP and Chromium reported 200 for uploads that had never committed, when their gateway was killed, paused or cut off.

**Cause.** Before a commit, the gateway [probes](late-writes.md#requests-that-arrive-before-their-fin) its client with the first bytes of the status line. `HT` and an orderly close are a complete HTTP/0.9 response, whose implied status is 200.
Every write on a new connection was probed.

**Rule.** However the connection ends, a client must not take anything that was sent before the commit for a response.

## What clients accept

A mock server sent each candidate, and then a FIN, a reset or the rest of the response: directly, over TLS, and behind HAProxy and nginx 1.22. The clients were Chromium 156, LWP 6.68, curl, wget, Go, rclone, boto3, requests, aiohttp,
the CRT, Node's `fetch`, the SDKs for JavaScript and Java (Apache and Netty), and both HTTP clients of the JDK. LWP's run over TLS gave no output, and behind nginx only five clients finished the runs with complete interim responses.
Another model ran Firefox and Apache httpd.

| Sent before the commit | Result |
|---|---|
| The start of `HTTP/1.1 `, then a FIN | 200 in LWP, and in Chromium and Firefox for a page of the same origin. An error everywhere else, and behind each of those proxies. |
| The same, then a reset | 200 in LWP only |
| `HTTP/1.1 100 Continu`, completed with the final response | **200 in Chromium** after a FIN. Node's `fetch` rejects the completed form, and so do aiohttp and the SDK for JavaScript if it has `Connection: close`. |
| A complete `100 Continue` | **200 in Chromium** behind HAProxy if the gateway's connection then ends. The Java SDK's Netty client takes it as final, and gave the next request this request's 200. LWP accepts one, but takes a second as final. |
| Nothing, and 503 for a stale stamp | Not built for all clients. A write would fail whenever another connection had written its key, or the epoch had changed, since its own connection's last response. A slow upload to a busy group could never succeed. |

No one probe suits all clients, and the expected fix, an interim response, is worse than the bug.

## Fix

- From the first probe until the response is written, the socket has a linger time of 0, and a close bypasses TLS. The kernel then resets the connection, also after SIGKILL.
- LWP, which is recognized by its `User-Agent` or `TE` header, gets one complete `100 Continue` instead.
- A page of the gateway's own origin gets at most `HT`, because a TCP relay may turn a reset into a FIN, after which browsers accept four bytes. On port 80 Chromium accepts even one, except for a PUT, so such a request gets nothing. CORS rejects the fallback for any other page.
- The TCP handshake now counts as a proof, so a write is probed only if its key or its group's epoch has changed since, or the fence has forgotten that time.

**Tests.** `ClientProbeTest`. On real processes, 26 writers sent `If-None-Match: *` for one existing key, so that any 200 is false, through three kills and two pauses of their gateway:

| False 200, or for the raw socket a partial line and a FIN | f76dcc0 | Now | Now, TLS |
|---|--:|--:|--:|
| LWP with another agent name | 25 | 0 | 0 |
| Raw socket | 32 | 0 (40 resets) | 0 (32 ends without `close_notify`) |
| Chromium, same and other origin | 0 | 0 | 0 |

The original cases pass too: LWP lost 19 of 504 uploads before, and none of 3,459 now. Chromium's did not fail in this run of f76dcc0.

**The first fix was wrong twice,** as a model that tested it found. It sent a same-origin page nothing, so up to 10 of 10 of its ordinary overwrites got 503. And it compared the origin's scheme with its own, so behind a TCP relay that terminates TLS, Firefox still reported 200 for 5 PUTs.
The table above is of that fix. With the two bytes, and without the scheme, those cases have no 503 in 420 writes and no false 200 in 1,595.

**Cost.** LWP has one probe and a same-origin page two, so they get 503 on a contended key: in the run above, over 99% of LWP's writes. A page's POST or DELETE on port 80 gets 503 whenever it needs a probe.

**What remains.** The gateway recognizes these clients by their headers. A client with the fallback that ignores CORS behind a TCP relay would still accept a partial line; an HTTP proxy excludes that, except [Squid](squid-read-probe-as-success.md).
[LWP with other headers](unrecognized-lwp.md) and [pages on port 80](pages-on-port-80.md) were fixed later.
