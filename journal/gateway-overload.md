# Twice the peak on a gateway that is the limit

**Goal.** Complete 90% of the peak, and reject the rest quickly.

If a response costs *c* and a rejection *r*, a gateway that answers all of twice its peak completes the share *x* with *x c* + (2 − *x*) *r* = *c*. For 90%, *r* must be under 0.09 *c*: about 4 µs, where the sockets alone take about 15.
So a client that never backs off must either wait, or take the time of the others. With *r* = 0.3 *c*, answering everything completes 57%.

Below the limit on active connections, requests wait, and 80 to 110% of the peak completes. At that limit, a rejection closed its connection, and most reconnections were closed without a response.

| At the limit of 4,096 active connections, with 12,000 open | Completed | Failures in 4 s |
|---|---|---|
| A rejection closes its connection | 40%; 41%; 44% | 55,000 to 65,000, of which about 10,000 got a 503 |
| **It keeps the connection, and rejections are 125 µs apart, but at most 1 s late** | 72%; 66%; 69% | About 37,000, all with a 503 |

These runs had no TLS, which makes each reconnection far more expensive. The two changes were not measured separately.

Shedding below that limit with paced rejections was not built. By the same arithmetic, a rejected client would wait longer than all wait now.

**What remains.** The goal is missed. With 12,000 requests in progress instead of 1,024, a request cost the gateway from 11% less to 15% more. A new connection at the limit is still closed.

**A later profile** of one loop at that limit, on a busy machine, put a rejection at about 30 µs: 10 in the gateway's code, and an equal share of the sockets' time for the rest. That is about half of a response, so answering everything at once would complete almost nothing.
Even free code would leave five times the 4 µs. Two undisturbed runs near 31ea742f completed 66% and 57%, on tmpfs and with a peak of 33,000 to 34,000/s. Nothing was changed.
A request at the limit could wait for a permit instead of for its rejection, which costs nothing. That was not built: it rejects less, not sooner, and a waiting write would need its deadline before it starts.
