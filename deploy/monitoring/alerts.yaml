groups:
  - name: coppice
    rules:
      - alert: CoppiceNodeDown
        expr: up{job="coppice"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is down. Its groups may not survive another loss." }
      - alert: CoppiceShardHasNoLeader
        # Members that are down, or wait for each other after a restart, have no such series.
        expr: max by (shard) (max_over_time(coppice_shard_leader[1d])) unless on (shard) coppice_shard_leader == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "The refs of shard {{ $labels.shard }} cannot be read or moved. Run coppice status." }
      - alert: CoppiceCatalogGroupIsOutOfReach
        expr: time() - coppice_catalog_last_contact_timestamp_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} hears of no new or revoked token. Run coppice status." }
      - alert: CoppiceMemberIsNotServing
        expr: coppice_group_members_not_serving > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is up, but out of one of its groups. Run coppice status." }
      - alert: CoppicePushesFail
        # In an outage most pushes fail at the advertisement.
        expr: >
          sum(rate(coppice_gateway_requests_total{op=~"advertise_push|push",status=~"5.."}[5m]))
          > 0.01 * sum(rate(coppice_gateway_requests_total{op="advertise_push",status!="401"}[5m]))
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Over 1% of pushes fail through no fault of their own. Run coppice status." }
      - alert: CoppicePushesAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(coppice_gateway_request_seconds_bucket{op="push"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Push p99 is over a second. The dashboard shows in which stage." }
      - alert: CoppiceOverloaded
        expr: sum by (instance) (rate(coppice_admission_refused_total{queue=~"handshake|credential|gate|node"}[5m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is turning requests away. Add gateways." }
      - alert: CoppiceMergeQueueIsLong
        expr: coppice_land_queue_changes > 3000
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "A branch's merge queue refuses changes from about 4,096. Run coppice queue list, and check your CI." }
      - alert: CoppiceNodeIsSlow
        expr: avg(coppice_rpc_slow_peers) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Most nodes find some machine slow, and their logs name it. Check its disk, CPU and network." }
      - alert: CoppicePacksShortOfCopies
        expr: sum(coppice_maintenance_found{what="packs_short"}) > 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Repair is not keeping up, or has no spare node to copy to." }
      - alert: CoppiceRepairIsNotDone
        expr: max(coppice_catalog_unchecked_slots) > 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Some packs may not outlast the loss of a node or zone. Run coppice status." }
      - alert: CoppiceNodeIsCutOff
        expr: coppice_catalog_cut_off == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is cut off from part of the cluster. Its /readyz says from which." }
      - alert: CoppiceBackgroundWorkKeepsFailing
        expr: coppice_background_failing > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Background work keeps failing on {{ $labels.instance }}. Run coppice status, which names it." }
      - alert: CoppicePacksLost
        expr: sum(coppice_maintenance_found{what="packs_lost"}) > 0
        labels: { severity: critical }
        annotations: { summary: "Some history has no sound copy, and pushes on it are refused. Run coppice fsck, then coppice mend." }
      - alert: CoppiceBucketUnusable
        expr: coppice_bucket_unusable == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} will not write to the bucket, and may not read it. Run coppice status." }
      - alert: CoppiceBucketLosesWrites
        expr: increase(coppice_bucket_bad_writes_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "The bucket acknowledged an upload and did not keep it. The nodes kept their copies; check the engine." }
      - alert: CoppiceDamagedCopies
        expr: increase(coppice_pack_damaged_copies_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} returned damaged data. It is being repaired; check the disk." }
      - alert: CoppiceCompactionIsBehind
        expr: sum(rate(coppice_line_overflows_total[10m])) > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "Pushes are having to merge packs themselves. Add workers." }
      - alert: CoppiceMetABug
        expr: increase(coppice_panics_total[15m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A request panicked on {{ $labels.instance }}. Its log has the stack; please report it." }
      - alert: CoppiceClockIsWrong
        expr: coppice_clock_error_seconds > 5
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The clock of {{ $labels.instance }} disagrees with the others'. One is outvoted; mend it before a second." }
      - alert: CoppiceDiskFillsUp
        expr: predict_linear(coppice_pack_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} will be full in six hours. Add pack nodes or a bucket." }
      - alert: CoppiceDiskFull
        expr: coppice_pack_disk_full == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} refuses large packs, or all." }
      - alert: CoppiceShardNearQuota
        expr: coppice_shard_used_bytes > 0.5 * coppice_shard_quota_bytes
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Shard {{ $labels.shard }} is half full, and creates no refs at three quarters. Add nodes." }
      - alert: CoppiceAddressLeadsToWrongNode
        expr: increase(coppice_rpc_misdirected_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} calls, or is called by, the wrong node or cluster. Its log says which." }
