# Prometheus alert rules. They assume that one Prometheus scrapes every node of one cluster.
groups:
  - name: tessera
    rules:
      - alert: TesseraNoCoordinatorLeader
        expr: max(tessera_coordinator_leader + tessera_coordinator_waiting) < 1 or absent(tessera_coordinator_leader)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads. Requests continue, but repair and bucket and key changes do not. Start a majority of the coordinators."
      - alert: TesseraCoordinatorWaiting
        expr: max(tessera_coordinator_waiting) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The coordinator leader waits for storage nodes, so repair and bucket and key changes stop. 'tessera status' names the nodes and the next step."
      - alert: TesseraGroupWithoutLeader
        expr: max(tessera_cluster_groups_leaderless) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} metadata groups have no leader, so their keys are unavailable. Start the storage nodes that are down. If their disks are lost, run 'tessera group restart'."
      - alert: TesseraGroupStalled
        expr: max(tessera_cluster_groups_stalled) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} metadata groups have a leader but cannot serve. Run 'tessera status', and start the storage nodes that are down."
      - alert: TesseraNoGateway
        expr: max(tessera_cluster_gateways_serving) == 0 and max(tessera_coordinator_leader) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway can serve every request. Start one, or check the network between the gateways and the storage nodes. 'tessera status' names them."
      - alert: TesseraNodeImpaired
        expr: max by (node_name) (max_over_time(tessera_cluster_node_impaired[1m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node_name }} is unreachable from other nodes, has a slow or full disk, or cannot serve. Run 'tessera status' for the next step."
      - alert: TesseraDiskFaulty
        expr: tessera_blob_disk_faulty > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk {{ $labels.disk }} of {{ $labels.instance }} is slow, hung, failed, missing or refused. Run 'tessera disk list' for the reason."
      - alert: TesseraDiskStalls
        expr: tessera_raft_log_sync_seconds_max > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Some disk writes of {{ $labels.instance }} keep taking over 300 ms. Check the disk and its load."
      - alert: TesseraClockSkew
        expr: max(tessera_cluster_clocks_skewed) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of {{ $value }} nodes differ by over 2 s from the coordinator leader's. 'tessera status' names them. Check NTP."
      - alert: TesseraDiskUnverified
        expr: tessera_disk_awaited_peers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for confirmation that its disk is current. Start the coordinators and storage nodes that are down; its log names the awaited peers."
      - alert: TesseraServerErrors
        expr: sum(rate(tessera_s3_requests_seconds_count{status=~"5.."}[5m])) / sum(rate(tessera_s3_requests_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of the requests fail with status 5xx."
      - alert: TesseraWitnessCorruption
        expr: increase(tessera_witness_corruptions_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} discarded a witness table with a wrong checksum. Test that machine's memory."
      - alert: TesseraAuditMismatch
        expr: increase(tessera_audit_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a stale cache entry that a witness had validated. Check the memory of the witness machines."
      - alert: TesseraReplacementSuspended
        expr: max(tessera_cluster_replacement_suspended) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "At least half of the storage nodes are down, so none is replaced. Check the network."
      - alert: TesseraLostBlobs
        expr: max(tessera_cluster_blobs_lost) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No live replica has an intact copy of {{ $value }} blobs. Run 'tessera status' for the next step, and 'tessera bucket lost-objects' for their keys."
      - alert: TesseraVolumesBlocked
        expr: max(tessera_cluster_volumes_blocked) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes lost two replicas. Start one of those nodes, or decommission it."
      - alert: TesseraNodeDown
        expr: max by (node_role) (tessera_cluster_nodes_down{node_role=~"storage|coordinator"}) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.node_role }} nodes are down."
      - alert: TesseraNoWitness
        expr: max(tessera_cluster_nodes_live{node_role="witness"}) == 0 and max(tessera_coordinator_leader) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "No witness runs, so storage nodes validate reads themselves. Start a witness."
      - alert: TesseraRedundancyReduced
        expr: max(tessera_cluster_volumes_degraded + tessera_cluster_groups_degraded) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some data has had fewer than 3 current replicas for 30 minutes. Run 'tessera status'."
      - alert: TesseraCorruptBlobs
        expr: max(tessera_cluster_blobs_corrupt) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} corrupt blobs are not repaired. Check the disks."
      - alert: TesseraLowSpace
        expr: max(tessera_cluster_free_bytes) < 0.15 * max(tessera_cluster_capacity_bytes)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Less than 15% of the space is free. Add storage nodes."
      - alert: TesseraMasterKeyMissing
        expr: tessera_master_key_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the master key, and fails requests for encrypted objects. Run 'tessera master-key status'."
      - alert: TesseraFrequentEpochChanges
        expr: max(increase(tessera_epoch_changes_total[10m])) > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Witnesses or leaders change continually. Check for overload and packet loss."
      - alert: TesseraErasureHeldBack
        expr: max by (node_name) (tessera_cluster_erasure_holder) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node_name }} has held back the erasure for 6 hours. Run 'tessera status' and 'tessera task list'."
      - alert: TesseraErasureOverdue
        expr: min(tessera_cluster_erasure_margin_seconds) < 0 and max(tessera_cluster_erased_before_seconds) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Removed objects may be on a disk beyond their erasure deadline. Run 'tessera status'."
      - alert: TesseraWebhookBacklog
        expr: max by (webhook) (tessera_webhook_backlog_age_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Events wait for webhook {{ $labels.webhook }}. Run 'tessera webhook list'."
      - alert: TesseraWebhookDroppedEvents
        expr: >-
          sum by (webhook) (increase(tessera_webhook_dropped_events_total[1h])) > 0
          or sum by (webhook) (tessera_webhook_unreported_drops) > 0
        labels: {severity: critical}
        annotations:
          summary: "Events for webhook {{ $labels.webhook }} were dropped. Its receiver must catch up from listings."
