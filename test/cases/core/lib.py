from cluster import *
from otlp_json import otlp_profiles

Cluster.tmpfs_size = "24g"
