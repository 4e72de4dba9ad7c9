# An OpenTelemetry Collector to run beside the services. It holds their spans on
# disk while the region is down or pushes back. See docs/reference/deploy.md.
receivers:
  otlp:
    protocols:
      grpc:
        endpoint: ${env:AGENT_GRPC:-127.0.0.1:4317}
      http:
        endpoint: ${env:AGENT_HTTP:-127.0.0.1:4318}

exporters:
  otlp_grpc:
    # A name that resolves to all the region's edges, with their port. Their
    # certificates must hold it: see `tracefold init --shared-name`.
    endpoint: dns:///${env:TRACEFOLD_EDGES}
    balancer_name: round_robin
    headers:
      authorization: Bearer ${env:TRACEFOLD_TOKEN}
    tls:
      insecure: ${env:TRACEFOLD_PLAIN:-false}
      ca_file: ${env:TRACEFOLD_CA:-}
    compression: gzip
    timeout: 10s
    # An edge that is paused or has lost its power closes no connection. Pings take it out of the rotation.
    keepalive:
      time: 10s
      timeout: 5s
      permit_without_stream: true
    retry_on_failure:
      # The next try goes to another edge. If all would refuse, their answer names a longer wait.
      initial_interval: 20ms
      max_interval: 10s
      max_elapsed_time: 0s # for ever
    # There is no batch processor, which would answer before it has stored.
    sending_queue:
      storage: file_storage
      sizer: bytes
      queue_size: 1073741824
      num_consumers: 32
      # Requests are split by their spans, and never merged, so none grows past an edge's limits.
      # A limit in bytes here would drop any span that is larger, after it has been confirmed.
      batch:
        sizer: items
        min_size: 0
        max_size: 960
        flush_timeout: 1s

extensions:
  file_storage:
    directory: ${env:AGENT_QUEUE:-/var/lib/otelcol/queue}
    create_directory: true
    fsync: true

service:
  extensions: [file_storage]
  pipelines:
    traces:
      receivers: [otlp]
      exporters: [otlp_grpc]
