# LWP without its usual headers read a probe as a 200

**Found** as a limit of [the probe's fix](probe-read-as-success.md). With `send_te => 0` and another agent name, LWP reported 200 for 3 of 3 rejected writes whose connection ended after a probe.

**Cause.** The gateway recognized LWP by two headers, which an application can change.

| Option | Verdict |
|---|---|
| An allow list of `User-Agent` values, and no probe for the rest | Not built. LWP is often given a browser's name. Without probes, up to 10 of 10 ordinary overwrites got 503. |
| That list, and `100 Continue` for the rest | Not built. Some minimal clients take it for the response, and are then off by one. |
| **A partial status line only if the head rules LWP out** | Chosen. `HTTP::Headers` fixes the order of the headers and the case of `Host`, in which SDKs, browsers and curl differ. |

This fix [lost writes of another client](interim-response-read-as-final.md), and was narrowed.

**Test.** `ClientProbeTest.recognizesLwpByTheFirstRequestOfItsConnection`. On real processes, those three writes now end in an error.

**Cost.** A request with LWP's order and `Connection: close` gets one `100 Continue` instead of five probes, and so 503 on a contended key.

**What remains.** Another client that ignores a reset and accepts HTTP/0.9 would be misled too. None of those measured does.
