# Coordinator disks from before a rebuild

Found by a model that tested [the replacement of empty coordinators](two-restored-coordinators.md). A rebuild creates a new Raft group and revokes no ID, so an earlier disk passes as current.

| Symptom | Cause | Fix |
|---|---|---|
| Disks of different rebuilds elected no leader. | No log's voters had a majority among the running IDs, and the replacement needs at most one log. | If every address answers and no log can get a majority, in two consecutive rounds, the coordinators outside the longest log's group give up their IDs. The replacement then continues. |
| One such disk became a voter with its old state. | Both groups count indexes and terms from 1, so Raft took its entries for the leader's. | Before it adds a voter, the leader has it discard its log (`ForeignLogs`). That happens once in a process, because a learner receives entries between two calls. |

The longest log need not be the newest. The next leader reads a storage quorum, as after any restore.

Comparing the founders was rejected: an empty coordinator learns them from whichever disk answers first.

## Tests

`CoordinatorRecoveryIT.disksOfEarlierRebuildsLoseTheirLogs` and `EmptyVoterReplacementTest`.

## Cost

A new procedure; a coordinator of f76dcc0 lacks it and is added as before. A removed coordinator that returns copies the log again, which causes one election.
A coordinator that gives up its ID exits once, and the audit records that only it had stay in its old directory.
