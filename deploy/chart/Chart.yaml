apiVersion: v2
name: tracefold
description: One region's edges, or the center
version: 0.1.0
