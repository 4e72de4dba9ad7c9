# Alerts about the pipeline itself. The times suit windows of 60 s. See docs/guide/operate.md.
groups:
  - name: tracefold-center
    rules:
      - alert: TracefoldDataStale
        expr: time() - max by (region) (tracefold_region_applied_through_seconds) > 180
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has delivered nothing that is under 3 minutes old."
          runbook_url: docs/guide/runbooks.md#tracefolddatastale

      - alert: TracefoldRegionSilent
        expr: time() - max by (region) (tracefold_region_heard_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No heartbeat from {{ $labels.region }}: its link is cut, or it is down."
          runbook_url: docs/guide/runbooks.md#tracefoldregionsilent

      # The center's figure stands still while the link is cut, so the edges' own counts too.
      - alert: TracefoldSpoolFilling
        expr: max by (region) (tracefold_edge_spool_used_ratio or tracefold_region_spool_bytes / tracefold_region_spool_limit_bytes) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The spool of {{ $labels.region }} is over half full. When it is full, the region pushes back."
          runbook_url: docs/guide/runbooks.md#tracefoldspoolfilling

      - alert: TracefoldWindowsLost
        expr: |
          max by (region) (tracefold_region_lost_windows) > max by (region) (min_over_time(tracefold_region_lost_windows[30m]))
          or time() - max by (region) (tracefold_region_last_loss_seconds > 0) < 1800
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has lost windows."
          runbook_url: docs/guide/runbooks.md#tracefoldwindowslost

      - alert: TracefoldChainBroken
        expr: |
          max by (region) (changes((tracefold_region_epoch > 0)[30m:15s])) > 0
          or time() - max by (region) (tracefold_region_last_break_seconds > 0) < 1800
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} began a new epoch: it or the center was restored or rebuilt."
          runbook_url: docs/guide/runbooks.md#tracefoldchainbroken

      - alert: TracefoldEdgesAway
        expr: max by (region) (tracefold_region_nodes_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes of {{ $labels.region }} are away."
          runbook_url: docs/guide/runbooks.md#tracefoldedgesaway

      - alert: TracefoldEdgeSpared
        expr: tracefold_edge_spared == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is so slow that the other edges do its work. `tracefold status` says how slow."
          runbook_url: docs/guide/runbooks.md#tracefoldedgespared

      - alert: TracefoldBucketBehind
        expr: time() - max(tracefold_center_bucket_snapshot_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The center's history is not being copied to its bucket. `tracefold status` says why."
          runbook_url: docs/guide/runbooks.md#tracefoldbucketbehind

      - alert: TracefoldQueriesFailing
        expr: |
          sum by (instance) (rate(tracefold_center_request_seconds_count{code=~"5.."}[5m]))
          / sum by (instance) (rate(tracefold_center_request_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails over 5% of queries."
          runbook_url: docs/guide/runbooks.md#tracefoldqueriesfailing

      - alert: TracefoldCenterUnscraped
        expr: absent(up{job="tracefold-center"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No center node answers, so no alert about the regions can fire."
          runbook_url: docs/guide/runbooks.md#tracefoldcenterunscraped

  - name: tracefold-edge
    rules:
      - alert: TracefoldNearLimit
        expr: max by (region, of) (tracefold_edge_load_ratio) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A node of {{ $labels.region }} is past 80% of its {{ $labels.of }} limit. Add nodes before the region pushes back."
          runbook_url: docs/guide/runbooks.md#tracefoldnearlimit

      - alert: TracefoldOnlyCounting
        expr: min by (region) (tracefold_edge_whole_traces_ratio{job="tracefold-edge"}) < 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} is overloaded, and keeps only {{ $value | humanizePercentage }} of its traces whole. The rest are only counted."
          runbook_url: docs/guide/runbooks.md#tracefoldonlycounting

      - alert: TracefoldPushback
        expr: max by (region) (tracefold_edge_pushback{job="tracefold-edge"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} refuses new data. `tracefold status` says why."
          runbook_url: docs/guide/runbooks.md#tracefoldpushback

      - alert: TracefoldEdgeRefusing
        expr: tracefold_edge_refusing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new data for lack of disk. `tracefold status --edge` says why."
          runbook_url: docs/guide/runbooks.md#tracefoldedgerefusing

      - alert: TracefoldRegionStalled
        expr: max by (region) (tracefold_edge_stalled) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} makes no progress, as one of its nodes sees it. `tracefold status` says why."
          runbook_url: docs/guide/runbooks.md#tracefoldregionstalled

      - alert: TracefoldDataRejected
        expr: sum by (region, reason) (increase(tracefold_intake_refused_total{reason=~"malformed|too_large|unsupported|unauthenticated|handshake"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} rejected requests as {{ $labels.reason }}, and their senders drop them. The log has their addresses."
          runbook_url: docs/guide/runbooks.md#tracefolddatarejected

      - alert: TracefoldSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (region, le) (rate(tracefold_edge_append_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Acknowledgements in {{ $labels.region }} take over 250 ms at p99."
          runbook_url: docs/guide/runbooks.md#tracefoldslowacknowledgements

      - alert: TracefoldShardsLagging
        expr: tracefold_edge_shard_lag_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over 10 s behind. The region is about to push back, or does."
          runbook_url: docs/guide/runbooks.md#tracefoldshardslagging

      - alert: TracefoldDiskFilling
        expr: tracefold_edge_disk_used_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used 80% of its disk budget."
          runbook_url: docs/guide/runbooks.md#tracefolddiskfilling

      - alert: TracefoldSegmentsInDoubt
        expr: max by (region) (tracefold_edge_segments_in_doubt) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Acknowledged data of {{ $labels.region }} may be on nodes that are away. Bring them back, or declare them lost."
          runbook_url: docs/guide/runbooks.md#tracefoldsegmentsindoubt

  - name: tracefold-node
    rules:
      - alert: TracefoldNodeDown
        expr: up{job=~"tracefold-(edge|center)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook_url: docs/guide/runbooks.md#tracefoldnodedown

      - alert: TracefoldNodeRestarting
        expr: changes(tracefold_start_time_seconds[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting or rejoining its group. Its log says why; its disk may be failing."
          runbook_url: docs/guide/runbooks.md#tracefoldnoderestarting

      - alert: TracefoldNoQuorum
        expr: rate(tracefold_coord_failed_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a majority of its voters."
          runbook_url: docs/guide/runbooks.md#tracefoldnoquorum

      - alert: TracefoldWaitingToJoin
        expr: tracefold_waiting_to_join == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot join its group. Its /readyz says what it waits for."
          runbook_url: docs/guide/runbooks.md#tracefoldwaitingtojoin

      - alert: TracefoldClientCertificateExpiring
        expr: tracefold_client_certificate_expiry_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A client of {{ $labels.instance }} uses a certificate that expires within 60 days. `tracefold init --renew` makes new ones."
          runbook_url: docs/guide/runbooks.md#tracefoldclientcertificateexpiring

      - alert: TracefoldCertificateExpiring
        expr: tracefold_certificate_expiry_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days. Renew it with `tracefold init --renew`."
          runbook_url: docs/guide/runbooks.md#tracefoldcertificateexpiring

      - alert: TracefoldCopiesShort
        expr: max by (job, region) (tracefold_store_short_files) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Stored files of {{ $labels.job }} {{ $labels.region }} are short of a copy. Replace no machine until they are not."
          runbook_url: docs/guide/runbooks.md#tracefoldcopiesshort

      - alert: TracefoldDamagedFiles
        expr: increase(tracefold_store_damaged_total[30m]) + increase(tracefold_segment_damaged_copies_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged or missing files on its disk."
          runbook_url: docs/guide/runbooks.md#tracefolddamagedfiles
