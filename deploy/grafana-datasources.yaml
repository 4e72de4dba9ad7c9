# Grafana's three data sources for a tracefold center. Put this file in /etc/grafana/provisioning/datasources/,
# and give Grafana these variables. docs/guide/grafana.md has the rest.
#
#   TRACEFOLD_URL      a center node, or a load balancer in front of them, such as https://center.example.net:7400
#   TRACEFOLD_TOKEN    the content of clients/query.token
#   TRACEFOLD_CA_PEM   the content of clients/ca.crt
#
# A center on loopback, such as the demo's, needs only the first.
apiVersion: 1

datasources:
  - name: tracefold metrics
    uid: tracefold-metrics
    type: prometheus
    access: proxy
    url: $TRACEFOLD_URL
    jsonData:
      httpHeaderName1: Authorization
      tlsAuthWithCACert: true
      timeInterval: 60s # the length of a window
      manageAlerts: false # the center evaluates no rules
      exemplarTraceIdDestinations:
        - name: trace_id
          datasourceUid: tracefold-traces
    secureJsonData:
      httpHeaderValue1: Bearer $TRACEFOLD_TOKEN
      tlsCACert: $TRACEFOLD_CA_PEM

  - name: tracefold traces
    uid: tracefold-traces
    type: tempo
    access: proxy
    url: $TRACEFOLD_URL/tempo
    jsonData:
      httpHeaderName1: Authorization
      tlsAuthWithCACert: true
      streamingEnabled: # it needs Tempo's gRPC API
        search: false
        metrics: false
      serviceMap:
        datasourceUid: tracefold-metrics
      nodeGraph:
        enabled: true
    secureJsonData:
      httpHeaderValue1: Bearer $TRACEFOLD_TOKEN
      tlsCACert: $TRACEFOLD_CA_PEM

  - name: tracefold profiles
    uid: tracefold-profiles
    type: grafana-pyroscope-datasource
    access: proxy
    url: $TRACEFOLD_URL
    jsonData:
      httpHeaderName1: Authorization
      tlsAuthWithCACert: true
      minStep: 60s # the length of a window
    secureJsonData:
      httpHeaderValue1: Bearer $TRACEFOLD_TOKEN
      tlsCACert: $TRACEFOLD_CA_PEM
