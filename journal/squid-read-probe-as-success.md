# Squid read a probe as a successful response

**Found by** a model that tested the clients, on 4699ad66. f76dcc0 has it too, even without a relay.

**Symptom.** Presigned PUTs went through Squid 5.7 and HAProxy in TCP mode. During four kills of the gateway, 13 got `200 OK` and stored nothing; during four pauses, 19 did.

**Cause.** The relay turns the gateway's reset into a FIN. Squid then takes one to six bytes of a [probe](probe-read-as-success.md) for an HTTP/0.9 response, and gives its client a complete 200.
It answers seven to nine bytes with 502. Eight other proxies reported no success for any length.

**Fix.** If `Via` names Squid, the first probe is `HTTP/1.` in one write.

**Tests.** `ClientProbeTest.sendsSquidTheProtocolNameAtOnce`. On real processes, both runs now have no false 200.

**Cost.** A write behind Squid has three probes instead of five, and each can wait 40 ms for a delayed ACK. With contended keys and range moves, 46 of 2,441 writes got 503, against 3 of 2,549 before; one run each.

**What remains.** With `via off`, Squid does not name itself, and gets the short probes. That is an expected failure in `ClientProbeTest`.
Seven bytes for every client would close it. That was not built: a contended write [needs its five probes](probes-across-moves.md), and would get 503 without a fault.
