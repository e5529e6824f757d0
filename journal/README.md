# Journal

Each entry records one decision or bug: the problem, the options with their measurements, and what failed. An entry describes the code of its time; [the manual](../docs/README.md) describes the current one.

## Where the time goes

- [Slow links, many connections and noisy users at c58289c4](real-client-figures.md)
- [Where the time goes in 0.3.0, on 96 machines](time-of-the-release.md)
- [The figures of 0.3.0 on one machine](final-figures.md)
- [What stands between a request and 50 µs](request-cost.md)
- [The performance page before the release of 0.3.0](figures-before-0.3.0.md)
- [Where the time goes with slow machines and conditional refills](time-with-slow-machines.md)
- [100 million objects with blobs](hundred-million-objects.md)
- [One group's write rate](apply-thread.md)
- [The stalls of long runs are the disk's bandwidth](disk-bandwidth.md)
- [64 connections: spinning and more batches in flight](spinning-loops.md)
- [Wake-ups on storage nodes](storage-wake-ups.md)
- [Where the time goes on one machine, at bea600f0](time-on-one-machine.md)
- [Where the time goes with blobs on their cell, and with cache pools](time-with-cache-pools.md)
- [Figures of earlier builds](earlier-figures.md)
- [Outages of earlier builds](earlier-outages.md)
- [The baseline](baseline.md)
- [The duration of CI](ci-time.md)
- [Gateway CPU and the read tail: the second pass](gateway-cpu.md)
- [Bounding a gateway's memory](gateway-memory.md)
- [A restarted gateway](gateway-warm-up.md)
- [The CPU of an idle metadata node](idle-cpu.md)
- [Large clusters before 4826e5d](large-clusters.md)
- [The rate within the latency limits](latency-limits.md)
- [The load generator and its workload](load-generator.md)
- [CPU time of photo downloads and of HTTPS](photo-downloads.md)
- [The cost of a Raft commit, and of reading the store](raft-commit-cost.md)
- [CPU time of storage nodes](storage-cpu.md)
- [What a request costs on storage nodes](storage-request-cost.md)
- [The main mix: roofline, profile and what was changed](throughput.md)
- [Where the time goes after the shared queues](time-after-shared-queues.md)
- [Where the time goes at 9a535f2b](time-at-0.2.0.md)
- [Measuring where the time goes](timing-table.md)
- [Trade-offs, and the runs behind docs/performance.md](trade-offs.md)

## Scaling and batching

- [The target deployment on 500 machines](thousand-machines.md)
- [What grew with the cluster, at 921 processes](thousand-nodes.md)
- [One decision that a node is slow](slow-nodes.md)
- [Reads in one round trip](one-round-trip.md)
- [Small blobs through the group's leader](bodies-through-the-leader.md)
- [Small blobs on their key's cell](blob-locality.md)
- [Cache pools](cache-pools.md)
- [Control traffic that grew with latency and with nodes](control-traffic.md)
- [Refills from followers](follower-refills.md)
- [One batching policy](batching.md)
- [Cells or direct access](cells.md)
- [Ticks instead of cells](fan-out.md)
- [Group commit on storage nodes](group-commit.md)
- [Outages over 5 s with 300 processes, under CPU starvation and under overload](outages-at-scale.md)
- [Reconnection storms and connections after a partition](reconnection-storms.md)
- [The record codec](record-codec.md)
- [The RPC transport](rpc-transport.md)
- [Scaling out](scaling.md)
- [Spreading one bucket](spreading.md)
- [A viral prefix](viral-prefix.md)

## Range moves

- [Range moves under a drifting load](balancer-drift.md)
- [Replicas diverged on a full batch with a key that had moved](date-check-of-moved-key.md)
- [Metadata replicas moved off and onto a nearly full node without end](endless-group-moves.md)
- [The move of a busy range neither finished nor aborted](endless-range-copy.md)
- [A range moved back and forth without end](endless-size-moves.md)
- [Healthy with two copies, during a move](healthy-during-move.md)
- [A move copied a wrong row from the leader to every replica](move-from-diverged-leader.md)
- [Read latency during range moves](move-latency.md)
- [A move read unbounded pages, and all bucket settings while it was sealed](move-pages.md)
- [After `accept-disk`, a range had two owners or none](moves-after-acceptance.md)
- [No range moves after a group restart](moves-after-restart.md)
- [Moves abort on slow disks](moves-on-slow-disks.md)
- [Placement: repair, growth and balancing](placement.md)
- [A contended write ran out of probes while its range moved](probes-across-moves.md)
- [Copying a range out of an overloaded group](range-copy.md)
- [Range moves made gateways unready](readiness-during-moves.md)
- [Balancing paused for 30 s after the source of a move lost its leader](unanswered-move.md)
- [A returning node waited for a removed peer](wait-for-removed-peer.md)

## Admission and overload

- [Uploads that arrive one packet at a time](cellular-uploads.md)
- [Sharing a gateway and the storage nodes among users](fair-sharing.md)
- [Twice the peak on a gateway that is the limit](gateway-overload.md)
- [One admission rule](admission-rule.md)
- [Shedding an overload that is spread over many prefixes](admission.md)
- [Trickling clients kept all connections](connection-limit.md)
- [A committed entry ended all three storage nodes, again at every start](entries-that-exhaust-the-heap.md)
- [Concurrent listings ended storage nodes and gateways, and delayed point reads](large-read-responses.md)
- [Lifecycle rules ended each leader in turn, and delayed other buckets' scans](lifecycle-rule-memory.md)
- [Is there a metastable state?](overload-collapse.md)
- [Parsed DeleteObjects bodies ended gateways](parsed-document-memory.md)
- [Concurrent DeleteObjects calls got 503 without a fault](queued-batch-deletions.md)
- [Queued request bodies exhausted a gateway's direct memory](queued-body-slices.md)
- [Requests that affected other requests, or outlived their rights](request-isolation.md)
- [A retry of an applied call got SlowDown if its record was shed](shed-rejection-record.md)
- [One prefix got others shed](shedding-of-other-prefixes.md)
- [Unauthenticated signed header lists ended gateways](signed-header-memory.md)
- [Slow transfers, idle connections and handshakes](slow-and-idle-connections.md)
- [Slow clients and bulk uploads](slow-clients.md)
- [An entry without a read limit exhausted the heap at each start](spilled-entries.md)
- [A witness with a small heap exited instead of using smaller tables](witness-heap.md)

## Retries and the order of writes

- [A key's writes while every round trip is slow](writes-under-saturation.md)
- [An abandoned completion or abort destroyed a later part](abandoned-completion.md)
- [The retry of an applied DeleteObjects got 404](batch-retry-in-deleted-bucket.md)
- [DeleteObjects failed after its bucket was recreated some hundred times](batches-in-recreated-buckets.md)
- [Call rows by period](call-periods.md)
- [Deletions of missing keys could use up a full disk's reserve](call-rows-on-a-full-disk.md)
- [A range move could fail for as long as SDKs kept writing](calls-behind-a-range-scan.md)
- [Writes got 503 without a fault](contended-writes.md)
- [A DELETE of the SDK for C++ applied twice under another agent name](cpp-sdk-with-another-agent.md)
- [Denied retries blocked revocations and bucket changes](denied-retries.md)
- [An entry of DeleteObjects got the result of another](entries-with-one-key.md)
- [A retry applies again once its call is forgotten](evicted-calls.md)
- [A delayed first attempt applied once its retry was forgotten](forgotten-retries.md)
- [Every second forked pyarrow job got 503](forked-calls-refused.md)
- [Each full batch cost a probe](full-batches-cost-probes.md)
- [Behind a proxy that hides a disconnect, an abandoned write undoes a later one](hidden-disconnects.md)
- [A presigned PUT got the 200 of another request](interim-response-read-as-final.md)
- [Bucket changes that arrive late](late-bucket-writes.md)
- [The test of late versions failed now and then](late-version-test.md)
- [Abandoned writes that undo later ones](late-writes.md)
- [An abandoned write passed within 200 ms of a proof](lost-fin-after-proof.md)
- [A page on port 80 got 503 without a fault](pages-on-port-80.md)
- [The retries of the SDKs for PHP and Android applied twice](php-and-android-retries.md)
- [A probe was read as a successful response](probe-read-as-success.md)
- [An error for a repetition said nothing about its original](rejected-repetitions.md)
- [Rejected PUTs used up a full disk's budget for deletions](rejections-before-deletions.md)
- [A repeated completion accepted a wrong checksum](repeated-completion-checksum.md)
- [A retried CreateMultipartUpload returned an ID that was never stored](repeated-request-lost-response.md)
- [The retry of a copy answered with wrong fields](retried-copy-response.md)
- [A retry applied a second time, or was rejected although its write was stored](retry-applied-twice.md)
- [One owner for retries](retry-owner.md)
- [Invocation IDs and attempt numbers did not identify a retry](reused-invocation-id.md)
- [A slow attempt outlasted the row of its call](slow-attempts.md)
- [Squid read a probe as a successful response](squid-read-probe-as-success.md)
- [Over HTTPS, an abandoned write undid a later one](tls-close-without-fin.md)
- [A retry got a 4xx without a look at its earlier attempts](unchecked-retries.md)
- [LWP without its usual headers read a probe as a 200](unrecognized-lwp.md)
- [A bucket change applied twice if its gateway failed after the commit](unrecorded-bucket-change.md)
- [Ordering a key's writes without probing the client](write-order.md)

## Dates and clocks

- [A waiting candidate kept a returned voter from electing](candidate-ignores-returned-voter.md)
- [Closing connections once after a gap](clock-gaps.md)
- [Date conditions took earlier content for the current object](date-conditions.md)
- [The zone of a date condition was ignored](date-zones.md)
- [Dates that repeat when clocks are wrong](dates-with-wrong-clocks.md)
- [The date of a lost write validated the surviving content](lost-write-date.md)
- [A noncurrent null version's date validated the next null version](null-version-date.md)
- [A pending write got a date that was already sent](pending-write-date.md)
- [One slow clock started periods in the past](period-start-times.md)
- [One slow clock stopped the date limit](stopped-date-limit.md)

## Access keys and security

- [A check of encryption and bucket policies](access-check.md)
- [Encryption at rest](encryption.md)
- [Where a bucket's policy lives, and what it may say](bucket-policies.md)
- [One key could evict the audit records of others](audit-eviction.md)
- [The audit log](audit-log.md)
- [Audit records omitted lifecycle rules](audit-truncation.md)
- [Open connections survived a rotation of the cluster key](connections-after-rotation.md)
- [Rotating the cluster's key](credential-rotation.md)
- [A missing credentials file gave exit status 1](credentials-exit-status.md)
- [A credentials file from an editor was refused](credentials-file-prefix.md)
- [A forced rotation locked out a running node](forced-rotation.md)
- [A frozen clock extends the bound of a revocation](frozen-key-lease.md)
- [Bounded revocation without a coordinator on the request path](key-revocation.md)
- [A relayed loopback handshake](loopback-relay.md)
- [A process in two network namespaces could relay a handshake](namespace-relay.md)
- [A gateway refused every P-521 certificate](p521-certificates.md)
- [A new leader without a storage quorum refused revocations](revocation-after-election.md)
- [A gateway without coordinators honored a key that was revoked without a storage quorum](revocation-through-storage.md)
- [A session that may do nothing could detect buckets](session-bucket-detection.md)
- [A key's holder could falsify its address in the audit log](session-terms.md)
- [Writes waited for a silent relay](silent-relay.md)
- [Rights and temporary credentials](temporary-credentials.md)
- [The holder of a Version 2 URL can split a response override (partly fixed)](version-2-overrides.md)

## Witnesses and reads

- [Listings of a busy prefix](busy-prefix-pages.md)
- [A browser kept the attributes of an overwritten object](cached-object-attributes.md)
- [A measurement of a cold witness ended early](cold-witness-early-end.md)
- [A cold witness for 20 million keys (F2)](cold-witness.md)
- [A deposed leader could return a write before its successor had applied it](deposed-leader-refill.md)
- [A drained witness kept the cluster healthy](drained-witness-health.md)
- [Reads that waited for a failover](hedged-requests.md)
- [Reads that waited for pending writes](pending-writes.md)
- [The HTTP layer and the read path](read-path.md)
- [The row cache let replicas stop a batch at different mutations](stale-prefetch.md)
- [Standby witness tables](standby-witness.md)
- [Corruption that outlived its witness](witness-corruption.md)
- [A wrong witness table outlived its witness, and an epoch change dropped an audit](witness-table-outlives-witness.md)

## Blobs and their deletion

- [Many disks in one node](many-disks.md)
- [Erasure by a deadline](erasure.md)
- [A check of digests, footers and the audit](check-of-digests-and-footers.md)
- [Digests of a volume's index](index-digests.md)
- [Cursors for the metadata scans, and estimates for `bucket list`](scan-cursors.md)
- [Segments for each volume, with footers](volume-segments.md)
- [Deletions of an abandoned history destroyed revived objects](abandoned-tombstones.md)
- [Back references instead of scans of all objects](back-references.md)
- [Blob repair and collection](blob-repair.md)
- [Blob segments: how bytes reach the disk](blob-segments.md)
- [A damaged blob index needed an operator](damaged-blob-index.md)
- [After all blob indexes were rebuilt, every blob PUT got 503](forgotten-upload-generation.md)
- [`status` was healthy with one copy of every blob](healthy-without-blob-service.md)
- [Downloads of deleted objects were cut short](interrupted-downloads.md)
- [An intact node discarded the last copies of blobs](last-blob-copies.md)
- [With many groups, blobs were deleted up to 10 s later than documented](late-blob-deletion.md)
- [Incomplete replicas and lost blobs](lost-blobs.md)
- [Open uploads stopped the orphan collection, or ended storage nodes](orphan-scan-pages.md)
- [The test of reclaimed space wrote before compaction could run](reclamation-test.md)
- [Revived objects were unreadable, and no tool said so](revived-references.md)
- [Revived rows of a deleted bucket kept the cluster unavailable](rows-of-deleted-buckets.md)
- [One replica's lost row freed its blobs on all nodes](sweep-trusted-one-replica.md)
- [The objects of a volume without any replica were not listed as lost](unreported-lost-volumes.md)
- [Volume versions that fell after a forced resume](volume-versions-after-resume.md)
- [Objects in volumes that a resumed map lacked were unreadable and unreported](volumes-lost-by-resume.md)
- [Volumes that no command could give up](volumes-without-members.md)

## Full and slow disks

- [Deleting objects from a full cluster filled all disks, and stopped the replicas](compaction-fills-disks.md)
- [A full cluster freed nothing after deletions](compaction-reserve.md)
- [A full disk ended its coordinator](coordinator-on-full-disk.md)
- [A dead node's full disk blocked writes](dead-full-node.md)
- [A full disk refused DELETEs in buckets with versioning](deletes-on-full-disk.md)
- [Stalls without a fault](disk-stalls.md)
- [A group elected no leader beside a slow disk](election-beside-slow-disk.md)
- [A full metadata disk, and a healthy `status`](full-metadata-disk.md)
- [A full node that had missed deletions could not catch up](full-node-deadlock.md)
- [A full node blocked repairs, drains and writes although other nodes had room](full-replica-blocks-drain.md)
- [A disk that another program filled ended its storage node](index-on-full-disk.md)
- [One node without inodes failed every blob PUT](one-node-without-inodes.md)
- [Returning the space of Raft logs](raft-log-space.md)
- [A node with a read-only disk was never replaced](read-only-disk.md)
- [Reads failed when no disk had a free block](reads-on-full-disks.md)
- [Compaction ended a node that had no file descriptor](removal-without-descriptors.md)
- [Repairs and replica copies took the room for metadata compaction](repair-takes-reserve.md)
- [A shortage of inodes or file descriptors ended all storage nodes](shared-exhaustion.md)

## Old disks and forced recoveries

- [An added coordinator's disk was never confirmed](added-coordinator-unverified.md)
- [Closed replicas made a node wait after every power loss](closed-replicas-keep-disk-unverified.md)
- [A disk counted as verified before all its groups were open](early-disk-verification.md)
- [A node acknowledged writes while its generation stood still](frozen-generation.md)
- [Restarting a group from its last replica](group-restart.md)
- [Groups that were founded on former IDs made `group restart` refuse](groups-on-former-ids.md)
- [Inline PUTs stopped orphan collection](idle-generation-lease.md)
- [A forced resume used the IDs of lost groups and volumes again](ids-after-resume.md)
- [An old copy that started twice passed a peer of f76dcc0](old-copy-beside-old-release.md)
- [An old disk passed beside an emptied peer, or one that had not opened its replica](old-disk-beside-peers.md)
- [A returning peer erased the writes that followed `accept-disk`](peer-returns-after-acceptance.md)
- [A replica whose disk is empty, old or corrupt](raft-lost-disks.md)
- [`group restart` erased newer objects after a move from before `upgrade finalize`](restart-before-finalize.md)
- [Bucket settings stayed lost after a group restart](restart-bucket-settings.md)
- [A group without any log entry blocked `group restart`](restart-of-empty-group.md)
- [`group restart` erased writes that a survivor had](restart-range-claims.md)
- [An acknowledged restore was forgotten at the next election](restore-forgotten-at-election.md)
- [A bucket from a restored backup answered 503 for good](restored-bucket-closed.md)
- [A successful `state resume --force` said that nothing had waited](resume-message.md)
- [A second restart waited for a dead peer](second-restart-beside-dead-peer.md)
- [Restored coordinators that elected no leader, or exited](two-restored-coordinators.md)
- [Rollbacks that no node observes](undetectable-rollbacks.md)
- [An old disk voted if no responding node had seen it last](unobserved-old-disk.md)
- [A node that returned after a resume waited for its lost peers](unready-after-resume.md)
- [A node acknowledged writes while it could not store its generation](unstored-generation.md)
- [A copied replica stayed unverified for up to 6 hours](unverified-copy-window.md)
- [An old disk that no running node recognizes](unverified-disks.md)

## Coordinators

- [Nobody found an added coordinator that led](added-coordinator-leads.md)
- [Added coordinators confirmed a coordinator's disk as if they were storage nodes](added-coordinators-as-observers.md)
- [State versions that depended on the clock, and unmarked audit gaps](commit-marks.md)
- [Coordinators with old or empty disks](coordinator-recovery.md)
- [The coordinator's state, and how nodes get it](coordinator-state.md)
- [Nodes followed the coordinators of another cluster](coordinators-of-another-cluster.md)
- [Coordinator disks from before a rebuild](coordinators-of-earlier-rebuilds.md)
- [A damaged `coordinator-founders` file blocked the start](damaged-founders.md)
- [One flipped bit in a small file blocked a storage node's start](damaged-state-files.md)
- [`status` advised a resume that discarded intact copies](foreign-state-hides-missing-quorum.md)
- [Healthy with two coordinators](healthy-with-two-coordinators.md)
- [The documented rebuild was refused after growth](rebuild-refused-after-growth.md)
- [Former coordinators formed a second group](second-coordinator-group.md)

## Raft, elections and failures

- [Suspecting a zone](zone-suspicion.md)
- [Stalls behind a replica's apply thread](apply-backlog.md)
- [A test of the apply backlog timed out now and then](backlog-test-timeout.md)
- [Damage to the last log batch passed as a torn write](damaged-last-batch.md)
- [A damaged snapshot destroyed the replica that received it](damaged-snapshot-sender.md)
- [The bound of the simulated election rose to 425 ms](election-bound-test.md)
- [No election during a membership change](election-during-membership-change.md)
- [One failure detector per process](failure-detector.md)
- [No snapshot could be installed over IPv6](ipv6-snapshots.md)
- [Leadership transfers that left a group without a leader](leadership-transfer.md)
- [The test of the log rate ignored some lines](log-rate-test.md)
- [A snapshot copy of over an hour started again for ever](long-snapshot-copy.md)
- [A group that was created after a resume had no leader](new-group-without-leader.md)
- [Outages on one machine](outages.md)
- [Faults on separate machines](real-machine-faults.md)
- [Replicas never compared their rows](replica-comparison.md)
- [The cost of restarts](restarts.md)
- [A former voter that restarted as a learner reopened without end](returning-learner.md)
- [A second fault during a recovery](second-fault-during-recovery.md)
- [Leadership on a slow machine](slow-leader.md)
- [A replica with an unreadable file reopened without end](unreadable-replica-files.md)
- [Losing a zone](zone-loss.md)

## Health and operation

- [The rclone recipe passed its checks with wrong user metadata](backup-metadata.md)
- [A copy of a local cluster reported the original as ready](copied-local-cluster.md)
- [A domain with a port sent writes to another bucket](domain-with-port.md)
- [A node was called drained before its blob handover had ended](drained-before-handover.md)
- [Commands that took a missing report for proof](false-drained.md)
- [A gateway that was cut off from storage reported ready](gateway-readiness.md)
- [A graceful stop failed requests behind HAProxy](gateway-shutdown.md)
- [Groups stayed at two replicas on a node with `only = "blobs"`](groups-without-metadata-service.md)
- [What `status` calls healthy](health.md)
- [Healthy just after a node had stopped](healthy-after-stop.md)
- [Healthy with two replicas in one zone](healthy-in-two-zones.md)
- [The launcher and node assembly](launcher.md)
- [The rclone recipe omitted objects and passed its check](migration-recipe.md)
- [New groups made every gateway unready](new-group-readiness.md)
- [Commands printed control characters of object keys](output-control-characters.md)
- [Two releases had the same name](release-name.md)
- [A repeated backup passed its checks with old bytes](repeated-backup.md)
- [Without a UTF-8 locale, a grant was saved for another prefix](undecodable-arguments.md)
- [Without a UTF-8 locale, a cluster started in another directory](undecodable-working-directory.md)

## Tests, checks and formats

- [Checking release 0.3.0](release-check.md)
- [Checks of the promises](promise-check.md)
- [A check of the erasure and of many disks](deletion-check.md)
- [An independent check of tenants](tenant-check.md)
- [An independent check of cache pools, pacing and the stricter write fence](pool-and-fence-check.md)
- [chaos passed a build without epoch confirmation](chaos-epoch-confirmation.md)
- [chaos passed although a node had exited](chaos-exit-during-verification.md)
- [Fault runs on real processes](chaos.md)
- [The checker missed a non-monotonic read](checker-monotonic-reads.md)
- [The documents contradicted each other, or promised less than the design](document-contradictions.md)
- [Testing that old data stays readable](format-test.md)
- [bench took its own failures for the store's](generator-failures.md)
- [Independent fault check](independent-check.md)
- [Assumptions about SOFAJRaft, RocksDB and Netty](library-assumptions.md)
- [Checking every answer at full speed](online-checker.md)
- [Where the protocol differs from the starting design](protocol-changes.md)
- [An independent check of the rewritten request path](request-path-check.md)
- [Deterministic simulation](simulation.md)
- [Replicas diverged when they replayed entries of release 0.1.0](upgrade-replay.md)
- [Violations that were attributed to the generator](violations-of-the-generator.md)
- [Changing the wire format without downtime](wire-versions.md)

## The S3 API

- [Notifications](notifications.md)
- [A copy that changes only metadata keeps its blobs](metadata-only-copy.md)
- [Changes, usage and quotas for each tenant](tenants.md)
- [A reload showed the old image](browser-heuristic-caching.md)
- [A completion failed beside a duplicate of a part](completion-beside-duplicate-part.md)
- [A plus in a copy source named another key](copy-source-plus.md)
- [The default expiry aborted uploads that a rule keeps](default-upload-expiry.md)
- [The CRT client could not download an empty object](empty-object-range.md)
- [An empty version ID in DeleteObjects is refused (no change)](empty-version-id.md)
- [Returned metadata could not be stored again](encoded-metadata-size.md)
- [Old uploads and call rows never expired while handovers kept failing](expiry-in-short-terms.md)
- [Unauthenticated forms ended gateways](form-file-name-expansion.md)
- [A form stored its file under another key](form-file-names.md)
- [A form succeeded although a part of it was discarded](form-second-file.md)
- [Writes succeeded although a header was ignored](ignored-write-headers.md)
- [Requests with a misspelled element destroyed data](ignored-xml-elements.md)
- [ListObjects did not encode its prefix](list-prefix-encoding.md)
- [An interrupted creation left a bucket without its lock](locked-bucket-creation.md)
- [A long ETag failed other clients' writes](long-entity-tag.md)
- [A lifecycle scan destroyed the versions that its rule keeps](newer-noncurrent-versions.md)
- [A version listing repeated entries after a removed null version](null-version-marker.md)
- [A part ETag in doubled quotes was refused](part-etag-quotes.md)
- [SlowDown after a bucket change had begun](partial-bucket-changes.md)
- [A presigned PUT with a content type failed](presigned-content-type.md)
- [A response override outside ISO-8859-1 was accepted](response-override-encoding.md)
- [A deleted version's ID was issued again after a range move](reused-version-id.md)
- [How far to follow Amazon S3, and where Ceph's tests differ](s3-compatibility.md)
- [The S3 request path: Netty's codec, one loop per request](s3-request-path.md)
- [A self-copy that only named a storage class got 400](self-copy-storage-class.md)
- [A copy onto its own key undid concurrent writes](self-copy.md)
- [bench accepted a listing with a wrong end tag](unbalanced-listing-tags.md)
- [A point-in-time restore omitted files](version-listing-times.md)
- [A version listing took seconds after a bulk delete](version-listing-tombstones.md)
- [Versions, locks and lifecycle rules](versioning.md)
- [Location named another key on a virtual host](virtual-host-location.md)
- [Writes as operation objects](write-operations.md)
