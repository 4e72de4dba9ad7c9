# Regions of many small edges
