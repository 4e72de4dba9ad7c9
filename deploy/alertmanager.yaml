# An Alertmanager for the changes that the center posts. See docs/guide/alerting.md.
route:
  receiver: on-call
  # One page for each service in trouble. Leave out `service` to have all that begin together in one.
  group_by: [alertname, service]
  routes:
    - matchers: [severity="warning"]
      receiver: tickets

# Give each receiver an integration, such as pagerduty_configs or slack_configs, with send_resolved: true.
receivers:
  - name: on-call
  - name: tickets
