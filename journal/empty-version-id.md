# An empty version ID in DeleteObjects is refused (no change)

**Found by** a model that tested the clients.

**Symptom.** `removeObjects` of MinIO's client for JavaScript 8.0.7 sends `<VersionId/>` for an entry `{name}`, which gets `InvalidArgument`. Plain names work.

**Finding.** This is no regression: f76dcc0 gave the same two answers to that client, and 4826e5d refuses every ID but `null`. Amazon S3 deletes nothing either, according to
[a report of 2015](https://github.com/brendanhay/amazonka/issues/160); that was not checked against the service.

**Decision.** The entry stays refused. A caller whose version ID is empty by mistake would otherwise delete the current object.

**Test.** `VersioningTest.deletesNothingForAnEntryWithAnEmptyVersionId`.
