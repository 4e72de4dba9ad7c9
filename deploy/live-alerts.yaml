# Alerts on the live counts, which show a failure within 15 s; see docs/reference/live.md. Give them to a ruler that takes the center's URL.
# They also work in a region's own Prometheus that scrapes /metrics/live of one edge every 5 s, with native histograms on. There they need no link.
# The counts are provisional and not weighted by sampling rates, so leave out the services whose sampler keeps every failure.
groups:
  - name: tracefold-live
    interval: 5s
    rules:
      # The first two compare a service with its own last minutes, since among thousands of services many fail or are slow as a matter of course.
      # So they end some minutes into any trouble. Alert on what lasts, and on your objectives, with the exact series.

      # Over 5% fail, and ten more than three times the usual share would.
      - alert: RequestsFailNow
        expr: |
          sum by (region, service_name) (increase(tracefold_live_requests_total{status_code="STATUS_CODE_ERROR"}[30s]))
          > sum by (region, service_name) (increase(tracefold_live_requests_total[30s])) * 0.05
          > sum by (region, service_name) (increase(tracefold_live_requests_total[30s])) * 3 * (
            1 - sum by (region, service_name) (increase(tracefold_live_requests_total{status_code!="STATUS_CODE_ERROR"}[4m] offset 30s))
            / (sum by (region, service_name) (increase(tracefold_live_requests_total[4m] offset 30s)) >= 50)
          ) + 10
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The requests to {{ $labels.service_name }} in {{ $labels.region }} have begun to fail."

      - alert: RequestsSlowNow
        expr: |
          histogram_quantile(0.75, sum by (region, service_name) (rate(tracefold_live_request_seconds[30s])))
          > histogram_quantile(0.9, sum by (region, service_name) (rate(tracefold_live_request_seconds[2m] offset 1m))) * 3 + 0.05
          and sum by (region, service_name) (increase(tracefold_live_requests_total[30s])) >= 100
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A quarter of the requests to {{ $labels.service_name }} in {{ $labels.region }} take three times as long as the slowest tenth did."

      # While this fires, the silence of the two above means nothing. The death of one node ends before it does.
      - alert: LiveCountsIncomplete
        expr: tracefold_live_complete == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The live counts of {{ $labels.region }} are missing or may be too low."
