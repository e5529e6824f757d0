# A returning peer's tombstones deleted revived objects

Found by reading the [fix for returning peers](peer-returns-after-acceptance.md). A model that tested old disks showed it on real processes, on dae56cb6.

**Symptom.** An object that was deleted in the abandoned run was readable after `accept-disk`, because the accepted disk and a lagging replica had its bytes. When the third node returned with its ID, both deleted them. That also destroyed a revived multipart upload that was completed after the acceptance.

**Cause.** A comparison adopted every tombstone of a peer, whichever history had written it.

**Fix.** Each page of a comparison names the restarts and acceptances under which its sender has [scanned the metadata](revived-references.md) and found no referenced tombstone.
Unless that matches the receiver's map, those tombstones delete no blob that the receiver stores. The returning peer's own scan reports the blobs as lost, although the other replicas serve them.

That was not enough: a new replica adopted such a tombstone before it had copied the blob. A model that tested the fix added three nodes, and lost 12 to 19 of 40 completed uploads.
A node now adopts an unverified tombstone only in its last pending comparison of that volume. Adopting none at all failed `DanglingReferenceTest`, because the report of a lost blob then did not reach a new replica.

The repair of a corrupt record also adopted the first tombstone that a peer named, which lost 16 and 21 of 36 objects in that model's runs. It now asks every live replica first.

**Tests.** `RevivedBlobTest`. On real processes, the revived object and the completed upload stay readable.

**Cost.** `BatchPage.verifiedRestartHash`, in wire version 3. A replica that catches up during such a scan, or while its peers report revived blobs, keeps the blobs whose deletion it has missed until a later comparison or an orphan round.

## What remains

- A peer that returns before the cluster map shows the acceptance still spreads its tombstones. That is an expected failure in `RevivedBlobTest`. With running coordinators, the map shows it a few seconds after the group serves, and the scan that it starts reports those objects.
  Closing this needs the acceptance in the blob layer before the first comparison, which was not attempted.
- `status` and `bucket lost-objects` name such objects although they are readable, with two copies. That is an expected failure too; no fix was attempted.
