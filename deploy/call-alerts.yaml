# Alerts about the calls between your services. Unlike alerts.yaml, these are queries of the center, so give them to a ruler that
# takes its URL. They read the exact counts of what was sent and received; see docs/reference/promql.md.
# They weight each span by the sampling rate that it states, or a sampler that keeps every failure would make them fire.
groups:
  - name: tracefold-calls
    interval: 1m
    rules:
      # What the callers saw. It also shows a callee that is down, or whose region is cut off.
      - alert: CallsFailAtTheCaller
        expr: |
          sum by (client, server) (rate(traces_estimated_service_graph_sent_failed_total{tracefold_nested=""}[5m]))
          / sum by (client, server) (rate(traces_estimated_service_graph_sent_total{tracefold_nested=""}[5m])) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of what {{ $labels.client }} sends to {{ $labels.server }} fails."

      # What the callees saw. It also shows failed messages, and failures that a retry hides from the caller.
      - alert: CallsFailAtTheCallee
        expr: |
          sum by (client, server) (rate(traces_estimated_service_graph_received_failed_total{tracefold_nested=""}[5m]))
          / sum by (client, server) (rate(traces_estimated_service_graph_received_total{tracefold_nested=""}[5m])) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of what {{ $labels.server }} receives from {{ $labels.client }} fails."
