# A presigned PUT got the 200 of another request

**Found by** a model that tested the clients, on dfb80b8e. f76dcc0 does not have it.

**Symptom.** Without a fault, the Netty client of the SDK for Java sent 1,600 presigned PUTs. 21 new keys got 200 and did not exist, 111 requests got status 100, and 72 got 503.

**Cause.** Its requests have only `Host` and `Content-Length`, in LWP's order, so [the gateway took them for LWP's](unrecognized-lwp.md) and probed with `100 Continue`.
The client took that for the response, and reused the connection. Its next PUT read the first one's 200.

**Rule.** Only a client that has shown a trait of LWP gets an interim response. Besides its agent name and `TE`, LWP sends `Connection: close`, or `Keep-Alive: 300` in the first request of a connection.
A client that asks to close its connection has no next request to mislead.

**What remains.** A forward proxy's tunnel and the socket option `PeerHTTPVersion` suppress both. If the application also removes `TE`, and changes the agent name, its request equals that of other clients.
It gets a partial status line, and reports 200 if its gateway fails before the commit. No probe suits both kinds of client.

Each answer to a request with LWP's order and an agent name was built, and then broken by a model that tested it:

| Answer | Result | Verdict |
|---|---|---|
| A 307 instead of a probe | HTTP::Tiny and Go without compression do not follow it: 11 and 20 of 40 overwrites failed without a fault. | Reverted |
| `100 Continue`, if it has a length | Boost.Beast takes it as final: 100 of 100 new keys got 200 and did not exist, without a fault. | Reverted |
| A partial status line, as in f76dcc0 | LWP behind a forward proxy reported 22 false 200s while its gateway was killed repeatedly. | Kept, because it needs both that configuration and a fault |

**Tests.** `ClientProbeTest.sendsAnInterimResponseOnlyToLwp`, and an expected failure for the rest. On real processes, all 1,600 PUTs get 200 and exist, and LWP loses none of 3,240 uploads through gateway faults.

**Cost.** Those configurations of LWP are no longer protected.
