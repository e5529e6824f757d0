# A group without any log entry blocked `group restart`

**Found by** a model that reviewed recovery, by reading the code.

**Symptom.** A new group lost two replicas before the third had received an entry. `group restart` then refused for all groups, because that one had "no running replica with an intact log".

**Cause.** An empty log never counted as a survivor's, so that an empty replacement cannot replace a group's data.

**Fix.** If no running replica has an entry, one of the group's first voters survives, provided that the group is still placed on it and it has never discarded its log. It is a replica that lags by the whole log.
The plan says that the group restarts empty. A replacement and a wiped disk have other node IDs, and a replica that was rebuilt or removed abstains, so none of them qualifies.

**Tests.** `RestartPlanTest` and `VoterResetTest.resetsAFirstVoterThatHasNeverReceivedAnEntry`.

**Cost.** None. A node of f76dcc0 ignores such a restart until it is upgraded.
