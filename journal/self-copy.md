# A copy onto its own key undid concurrent writes

**Found by** three models that tested the clients, the request histories and open leads, on f76dcc0.

**Symptom.** With no fault, a self-copy brought back the old bytes after an acknowledged PUT or DELETE if its source had `versionId=null` (10 of 10), or if it had a condition of its own (6 of 6).
It also undid tag changes, and PUTs of the same bytes with other metadata (19 of 20).

**Cause.** The copy writes back the bytes, headers and tags that it read, and its guard was `If-Match` on the entity tag alone. A version ID or a client's condition turned even that off.

**Fix.** Every copy whose source has the target's bucket and key carries `Condition.Source`: the version ID, and a fingerprint of everything that the copy writes. The state machine checks it beside the
client's condition, and the copy gets 503 or 404. The fingerprint leaves out the version's position, so a restore succeeds although a PUT has made its source noncurrent.

The first fingerprint included the time, in which [upgraded replicas can differ](upgrade-replay.md). They would have decided the same copy differently.

**Tests.** `SelfCopyTest`, of which 8 of 10 cases failed with the old `Copies`, and the simulation's mutant `COPY_SOURCE_CONDITION`. The four scripts that showed the bug now undo no write.

**Cost.** A component of `Condition` and the status `SOURCE_CHANGED`, in wire version 3. Until `upgrade finalize`, a self-copy gets 503, unless it restores a noncurrent version other than `null`.

## A copy in parts

A model that tested the clients showed that boto3's copy in parts replaces a write that was acknowledged before its completion (6 of 6). That is no lost write: the completion is a later request without a condition,
like a PUT of bytes that the client has downloaded. Refusing it would fail clients that change part of a file by copying the rest, and no retry could succeed. The manual now names CopyObject, and `If-Match` for the completion.
