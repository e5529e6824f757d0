# Range moves made gateways unready

**Found by** a model that tested real processes.

**Symptom.** During rapid moves, 6 to 22% of the requests for `/health/ready` got 503.

**Cause.** Readiness needed a route for every key. A gateway can poll the source's new epoch before the destination's, and then has a gap in its routes, in which requests only wait.

**Fix.** A gateway that had every route stays ready for 5 s of such a gap.

**Test.** `ReadinessTest.staysReadyDuringAHandoffButNotDuringALongGap`. In the same runs on real processes, no request for `/health/ready` got 503.

**Cost.** A gateway reports a lasting gap 5 s later.
