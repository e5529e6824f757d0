# A page on port 80 got 503 without a fault

**Found** as a cost of [the probe's fix](probe-read-as-success.md). In Chromium, 20 of 20 forms and DELETEs got 503 after another client had written their key.

**Cause.** No probe is safe for such a request, so a stale stamp could not be renewed.

**Fix.** The gateway answers with a 307 to the same URL, which the browser follows with the same body. That complete response is the proof of the repeated request.
DeleteObjects is redirected if it has deleted nothing, or if the rows of its SDK call keep its keys from being deleted twice. Otherwise it still gets 503.
Its signature cannot stand for an invocation ID, because an equal new request of the same second would be dropped. That redirect was not run in a browser.

**Test.** `RedirectedWriteTest`. In Chromium behind a TCP relay, all 20 requests succeeded after a redirect.

**Cost.** The body is sent twice. On a key that others overwrite continuously, the browser's limit of redirects can end the request.
