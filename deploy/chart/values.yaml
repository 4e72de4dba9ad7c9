# One release is one group: a region's edges, or the center. docs/reference/kubernetes.md describes each value.

image: ""   # built from the Dockerfile
role: edge  # or center
replicas: 3 # at least 3; pods 0 to 2 are the voters

region: ""  # of edges; the default is the release's name
centers: [] # of edges: where they reach the center, as HOST:7403

# Any other keys of docs/reference/configuration.md, such as link_rate or retain_sums.
config: {}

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

# Two releases of tracefold cannot be in one group, so by default a change restarts no pod.
updateStrategy: OnDelete
# The longest that a pod may take to drain when the group shrinks. Any other stop takes seconds.
drainSeconds: 3600

# A node sizes itself, and measures its load, by its limits. A limit that is not given equals the request.
resources:
  requests: {cpu: 2, memory: 8Gi}
env: []
podAnnotations: {}
# Further fields of the pods' spec, such as nodeSelector, tolerations or imagePullSecrets. They replace the chart's own.
podSpec: {}
