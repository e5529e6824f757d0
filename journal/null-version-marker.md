# A version listing repeated entries after a removed null version

**Found** in the documented limits. A page of ListObjectVersions ended at a noncurrent `null` version, which was then deleted or replaced. The next page repeated the newer versions of that key.

**Cause.** Every other version ID contains its position among the key's versions. The marker `null` does not, so the group looked that version up, and found none or its replacement.

**Fix.** `NextVersionIdMarker` of a noncurrent `null` version is `null-` and its sequence, and the next page starts below that sequence. A sequence never changes, so no older version is omitted.
A latest `null` version has nothing above it to repeat, and keeps the marker `null`, as in every bucket without versioning. Only the gateway has changed.

**Tests.** `NullVersionMarkerTest`. On real processes, boto3 listed 11 versions in pages of 1, 2 and 3, and deleted or replaced each `null` version that it saw. All 6 listings had 12 to 14 entries before, and exactly the 11 afterwards.

**Cost.** That marker is no version ID, and gets 400 as `versionId`. An older gateway would reject it too, so it is used only after `upgrade finalize`.

## What remains

A client may ignore `NextVersionIdMarker`, and send the last entry's ID, `null`. From wire version 4, the row that indexes a noncurrent `null` version outlives its removal, until the key has no versions, and gives that page its position.
An expiring row was the alternative, but a page would then change without a write. The case that remains is a replacement.
If a key has had two `null` versions, the requests of clients that saw the first and the second are equal, but need different pages. So the page continues from the newer one, which can repeat entries but omits none.
A refusal would stop each such client that deletes what it lists, although its page is right once it has deleted the newer versions too.
