receivers:
  otlp: {protocols: {grpc: {endpoint: "${env:LISTEN}", max_recv_msg_size_mib: 64}}}
connectors:
  span_metrics:
    histogram: {exponential: {max_size: 160}}
    aggregation_temporality: AGGREGATION_TEMPORALITY_DELTA
    metrics_flush_interval: ${env:FLUSH}
    resource_metrics_cache_size: 10000
    metric_timestamp_cache_size: 100000
  service_graph:
    store: {ttl: 5s, max_items: 1000000}
    metrics_flush_interval: ${env:FLUSH}
processors:
  tail_sampling:
    decision_wait: 10s
    num_traces: 200000
    expected_new_traces_per_sec: 5000
    policies:
      - {name: errors, type: status_code, status_code: {status_codes: [ERROR]}}
      - {name: one-percent, type: probabilistic, probabilistic: {sampling_percentage: 1}}
  batch: {send_batch_size: 8192, timeout: 5s}
exporters:
  otlp_grpc: {endpoint: "${env:SINK}", tls: {insecure: true}, compression: zstd, timeout: 30s}
service:
  telemetry: {metrics: {level: none}, logs: {level: warn}}
  pipelines:
    traces/metrics: {receivers: [otlp], exporters: [span_metrics, service_graph]}
    traces/sample: {receivers: [otlp], processors: [tail_sampling, batch], exporters: [otlp_grpc]}
    metrics: {receivers: [span_metrics, service_graph], exporters: [otlp_grpc]}
