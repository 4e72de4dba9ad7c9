# Scrapes the nodes' own metrics. The alerts and the dashboard rely on these two
# job names, and on the label region of an edge. See docs/deploy.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tracefold-center
    authorization:
      credentials_file: query.token
    static_configs:
      - targets: [center-1.example.net:7400, center-2.example.net:7400, center-3.example.net:7400]

  # One such job for each region, since each has its own token.
  - job_name: tracefold-edge-r1
    authorization:
      credentials_file: ingest-r1.token
    static_configs:
      - targets: [edge-1.example.net:4318, edge-2.example.net:4318, edge-3.example.net:4318]
        labels: {job: tracefold-edge, region: r1}
