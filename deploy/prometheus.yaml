# Scrapes the nodes' own metrics. The alerts and the dashboard rely on these two
# job names, and on the label region of an edge. See docs/guide/operate.md.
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
      - targets: [c1:7400, c2:7400, c3:7400]

  - job_name: tracefold-edge
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization:
      credentials_file: monitor.token
    static_configs: # one for each region
      - targets: [e1:4318, e2:4318, e3:4318]
        labels: {region: oslo}
      - targets: [e4:4318, e5:4318, e6:4318]
        labels: {region: lima}
