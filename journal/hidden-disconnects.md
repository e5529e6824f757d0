# Behind a proxy that hides a disconnect, an abandoned write undoes a later one

**Found** in the documented limits; a model that checked histories reproduced it. Behind HAProxy without `abortonclose`, with the gateway paused for about 1 s, an abandoned PUT undid 6 of 6 later writes.

**Fixed** for a call whose SDK retries it: the retry fences the abandoned attempt [for as long as its signature is valid](forgotten-retries.md).

**No fix exists for a client that sends nothing more.** Take two histories, in each of which client B's write of the key is acknowledged, and the proxy then forwards A's PUT on an open connection, and acknowledges every probe:

1. A sent its PUT and gave up before B began. The proxy held the request and hid the close. The PUT must not apply.
2. A sent its PUT after B's acknowledgement, and is waiting. This is an ordinary overwrite, and must apply.

Every node receives the same bytes at the same times in both. The signature's date does not separate them: it has whole seconds, may be off by 15 minutes, and in a presigned URL is older than both writes.
Refusing both would refuse every overwrite.

If the delay is inside the cluster, the gateway could refuse a write that has waited for some time and was overtaken meanwhile. That was not built. It leaves the histories above, shorter timeouts and every leader change, after which the fence cannot tell
whether a key was overtaken. And it would refuse writes behind correct proxies whenever the cluster is slow.

**Test.** `HiddenDisconnectTest` shows the remaining case; a delay inside the cluster [is now covered](write-order.md). The manual's HAProxy configuration passes disconnects on.
