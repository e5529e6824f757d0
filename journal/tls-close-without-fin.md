# Over HTTPS, an abandoned write undid a later one

**Found by** a model that tested the clients, on dfb80b8e. f76dcc0 has it too.

**Symptom.** A gateway was paused for 1 s. aiohttp gave up its PUT, and another client then wrote the key. The abandoned PUT undid 12 of 12 such writes, and aiobotocore's DELETE 10 of 10.

**Cause.** asyncio closes a TLS connection with `close_notify`, and keeps its socket open until the reply. Its kernel acknowledged the gateway's probe, which counted as proof that the client still waited.

**Fix.** A decrypted `close_notify` is a disconnect. One can also lie unread in the socket, so over TLS acknowledged bytes are a proof only once all received bytes are decrypted.

**Test.** `TlsTest.dropsAStaleWriteAfterACloseNotificationWithoutAFin` fails without the fix, for a read and for an unread alert. On real processes, 0 of 12 PUTs undo the later write.

**Cost.** A client that pipelines HTTPS requests gets 503 after 4 s for a write that needs a new proof, if the gateway has not read all the requests behind it.
