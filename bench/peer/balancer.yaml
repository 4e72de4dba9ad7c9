receivers:
  otlp: {protocols: {grpc: {endpoint: "${env:LISTEN}", max_recv_msg_size_mib: 64}}}
exporters:
  load_balancing:
    routing_key: traceID
    protocol:
      otlp: {tls: {insecure: true}, compression: none, timeout: 30s, sending_queue: {queue_size: 100, block_on_overflow: true}}
    resolver: {static: {hostnames: ["${env:BACKEND1}", "${env:BACKEND2}"]}}
service:
  telemetry: {metrics: {level: none}, logs: {level: warn}}
  pipelines:
    traces: {receivers: [otlp], exporters: [load_balancing]}
