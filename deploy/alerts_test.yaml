# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: a healthy region is quiet, and one whose link is cut at minute 10 is not
    interval: 1m
    input_series:
      - {series: 'up{job="tracefold-center", instance="c1"}', values: 1x20}
      - {series: 'tracefold_region_applied_through_seconds{region="r1", instance="c1"}', values: -60+60x10 540x10}
      - {series: 'tracefold_region_heard_seconds{region="r1", instance="c1"}', values: 0+60x10 600x10}
      - {series: 'tracefold_region_epoch{region="r1", instance="c1"}', values: 0 1x20}
      - {series: 'tracefold_region_lost_windows{region="r1", instance="c1"}', values: 3x20}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 15m
        expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldDataStale", region="r1"}', value: 1}
          - {labels: '{alertname="TracefoldRegionSilent", region="r1"}', value: 1}

  - name: one loss, one break and one rejected request each fire, and so does a center that is gone
    interval: 1m
    input_series:
      - {series: 'tracefold_region_lost_windows{region="r1", instance="c1"}', values: 0x4 1x5}
      - {series: 'tracefold_region_epoch{region="r1", instance="c1"}', values: 1x4 2x5}
      - {series: 'tracefold_intake_refused_total{region="r1", reason="malformed"}', values: 0x4 1x5}
      - {series: 'tracefold_intake_refused_total{region="r1", reason="unavailable"}', values: 0+9x10}
    promql_expr_test:
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldWindowsLost"}', value: 1}
          - {labels: '{alertname="TracefoldChainBroken"}', value: 1}
          - {labels: '{alertname="TracefoldDataRejected"}', value: 1}
          - {labels: '{alertname="TracefoldCenterUnscraped"}', value: 1}

  - name: a center that is first scraped after its restore or rebuild fires for 30 minutes
    interval: 1m
    input_series:
      - {series: 'up{job="tracefold-center"}', values: 1x40}
      - {series: 'tracefold_region_lost_windows{region="r1", instance="c1"}', values: _x4 8x36}
      - {series: 'tracefold_region_epoch{region="r1", instance="c1"}', values: 2x40}
      - {series: 'tracefold_region_last_loss_seconds{region="r1", instance="c1"}', values: _x4 200x36}
      - {series: 'tracefold_region_last_break_seconds{region="r1", instance="c1"}', values: _x4 200x36}
      - {series: 'tracefold_region_last_break_seconds{region="r2", instance="c1"}', values: 0x40}
    promql_expr_test:
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldWindowsLost"}', value: 1}
          - {labels: '{alertname="TracefoldChainBroken"}', value: 1}
      - eval_time: 36m
        expr: ALERTS
        exp_samples: []

  - name: a bucket fires once its last copy is ten minutes old, until the next at minute 15
    interval: 1m
    input_series:
      - {series: 'tracefold_center_bucket_snapshot_seconds{instance="c1"}', values: 0x14 900x5}
    promql_expr_test:
      - {eval_time: 9m, expr: 'ALERTS{alertname="TracefoldBucketBehind", alertstate="firing"}', exp_samples: []}
      - eval_time: 12m
        expr: count(ALERTS{alertname="TracefoldBucketBehind", alertstate="firing"})
        exp_samples:
          - {labels: '{}', value: 1}
      - {eval_time: 16m, expr: 'ALERTS{alertname="TracefoldBucketBehind"}', exp_samples: []}

  - name: a certificate fires from 60 days before its end, until it is renewed at minute 10
    interval: 1m
    input_series:
      - {series: 'tracefold_certificate_expiry_seconds{instance="e1"}', values: 5184300x9 157680000x5}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{instance="e1"}', exp_samples: []}
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{instance="e1", alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldCertificateExpiring"}', value: 1}
      - {eval_time: 11m, expr: 'ALERTS{instance="e1"}', exp_samples: []}

  - name: a region that nears its limit fires before it pushes back
    interval: 1m
    input_series:
      - {series: 'tracefold_edge_load_ratio{region="r1", instance="e1", of="cpu"}', values: 0.7x4 0.85x5}
      - {series: 'tracefold_edge_pushback{job="tracefold-edge", region="r1", instance="e1"}', values: 0x10}
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{region="r1"}', exp_samples: []}
      - eval_time: 6m
        expr: count by (alertname, of) (ALERTS{region="r1", alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldNearLimit", of="cpu"}', value: 1}

  - name: an edge fires once it has been spared for ten minutes
    interval: 1m
    input_series:
      - {series: 'tracefold_edge_spared{job="tracefold-edge", instance="e1"}', values: 0 1x15}
    promql_expr_test:
      - {eval_time: 10m, expr: 'ALERTS{instance="e1", alertstate="firing"}', exp_samples: []}
      - eval_time: 11m
        expr: count by (alertname) (ALERTS{instance="e1", alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldEdgeSpared"}', value: 1}

  - name: a region that only counts some traces fires, unless that is brief
    interval: 1m
    input_series:
      - {series: 'tracefold_edge_whole_traces_ratio{job="tracefold-edge", region="r1", instance="e1"}', values: 1 0.9 0.9 1 0.4x5}
    promql_expr_test:
      - {eval_time: 5m, expr: 'ALERTS{alertstate="firing", region="r1"}', exp_samples: []}
      - eval_time: 6m
        expr: count by (alertname) (ALERTS{region="r1", alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldOnlyCounting"}', value: 1}

  - name: a node that keeps starting again within one process fires at the third time
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tracefold-edge", instance="e1"}', values: 0x10}
      - {series: 'tracefold_start_time_seconds{job="tracefold-edge", instance="e1"}', values: 0x2 150x1 270x1 390x3}
    promql_expr_test:
      - {eval_time: 6m, expr: 'ALERTS{instance="e1"}', exp_samples: []}
      - eval_time: 7m
        expr: count by (alertname) (ALERTS{instance="e1", alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="TracefoldNodeRestarting"}', value: 1}
