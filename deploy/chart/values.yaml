# One release is one group: a region's edges, or the center. docs/reference/kubernetes.md describes each value.

image: ""   # built from the Dockerfile
role: edge  # or center
replicas: 3 # at least 3; pods 0 to 2 are the voters

region: ""  # of edges; the default is the release's name
centers: [] # of edges: where they reach the center, as HOST:7403

# Any other keys of docs/reference/configuration.md, such as link_rate or retain_sums.
config: {}
# The center can send series and alerts; see docs/reference/alerting.md. Put their secret files in the Secret below.
#   remote_write:
#     url: http://mimir-gateway.mimir.svc/api/v1/push
#     tenant: shop
#     token_file: /etc/tracefold/secret/mimir.token
#   alertmanager:
#     urls: [http://alertmanager-0.alertmanager.monitoring.svc:9093]
#     center_url: https://traces.example.net
# It can keep history in a bucket, which is also its backup; see docs/reference/bucket.md.
#   bucket: https://s3.eu-west-1.amazonaws.com/my-bucket/tracefold
# The keys come from a role in serviceAccountAnnotations, or from env, such as this for a file in the Secret:
#   env: [{name: AWS_SHARED_CREDENTIALS_FILE, value: /etc/tracefold/secret/aws.credentials}]

# The Secret with token and monitor.token, and unless certManager is used, ca.crt, node.crt and node.key.
# The default is the release's name.
secret: ""
certManager:
  issuerRef: {} # such as {kind: ClusterIssuer, name: tracefold}
  dnsNames: []  # by which clients reach the group, besides the Service's own

storage:
  size: 200Gi # which is also the node's disk_bytes
  className: ""
service:
  type: ClusterIP
  annotations: {}

# A new image or setting replaces the pods one at a time, each once the last is ready. With OnDelete it restarts none.
updateStrategy: RollingUpdate
# The longest that a pod may take to drain when the group shrinks. Any other stop takes seconds, or up to five minutes while another pod is down.
drainSeconds: 3600

# A node sizes itself, and measures its load, by its limits. A limit that is not given equals the request.
resources:
  requests: {cpu: 2, memory: 8Gi}
env: []
podAnnotations: {}
serviceAccountAnnotations: {}
# Further fields of the pods' spec, such as nodeSelector, tolerations or imagePullSecrets. They replace the chart's own.
podSpec: {}
