# Balancing paused for 30 s after the source of a move lost its leader

Found by the simulation, in one of 8,000 new seeds.

**Symptom.** The new leader aborted the move, but the planner gave neither group another one until its request timed out.

**Cause.** The deposed leader's move waited for an epoch change, whose retries end with the term, so it never responded.

**Fix.** A leader that stops fails its pending requests for moves.

**Test.** `DirectedFaultTest.failsAMoveWhoseLeaderIsDeposedWhileItIsSealed`. In a second seed the range had moved before the leader was deposed, so the scenario now waits for an adoption instead of the response.

**Cost.** None.
