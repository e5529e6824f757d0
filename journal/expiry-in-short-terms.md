# Old uploads and call rows never expired while handovers kept failing

Found by the simulation, in one of 6,000 new seeds.

**Symptom.** An upload older than 7 days was still there 130 s after the last fault.

**Cause.** A replica that leads in place of the preferred one tries to hand over at least every 40 s, and each attempt ends its term's timers, even if it fails.
The first scan of uploads was due after 60 s of a term, and that of calls after 120 s.

**Fix.** Both first run after 30 s. Their periods are unchanged, and the other tasks of a leader already start within 5 s.

**Test.** `DirectedFaultTest.expiresAnUploadAlthoughHandoversKeepEndingTheTerm`, and `CallRowExpiryTest` for the calls. Both fail without the fix.

**Cost.** A term of 30 to 120 s runs scans that it did not run before.
