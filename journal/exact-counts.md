# Exact counts of what was sent and received
