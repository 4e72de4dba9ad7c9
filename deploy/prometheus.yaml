# Scrapes the nodes' own metrics. The alerts and the dashboard rely on these two
# job names, and on the label region of an edge. See docs/reference/deploy.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tracefold-center
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization:
      credentials_file: monitor.token
    static_configs:
      - targets: [center-1.example.net:7400, center-2.example.net:7400, center-3.example.net:7400]

  - job_name: tracefold-edge
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization:
      credentials_file: monitor.token
    static_configs: # one for each region
      - targets: [edge-1.example.net:4318, edge-2.example.net:4318, edge-3.example.net:4318]
        labels: {region: r1}
