# Laid over backend.yaml by --sample-only.
processors:
  tail_sampling:
    policies:
      - {name: one-percent, type: probabilistic, probabilistic: {sampling_percentage: 1}}
