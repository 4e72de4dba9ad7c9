#!/usr/bin/env python3
"""W1229. At the center, the shipped rule RequestsSlowNow never fires for a service whose spans come 90 s late.

`shop` is behind a tail sampler, and `twin` is not. Both go from 10 ms to 1 s. The rule is that of deploy/live-alerts.yaml. Takes about 5.5 minutes.

Right: it fires for both, as it does in a Prometheus that scrapes /metrics/live.
--control sends shop's spans on time.
"""
from lib import *

LATE = 0 if CONTROL else 90
RULE = """histogram_quantile(0.75, sum by (region, service_name) (rate(tracefold_live_request_seconds[30s])))
  > histogram_quantile(0.9, sum by (region, service_name) (rate(tracefold_live_request_seconds[2m] offset 1m))) * 3 + 0.05
  and sum by (region, service_name) (increase(tracefold_live_requests_total[30s])) >= 100"""
with Cluster({"r1": 1}, 1) as c:
    c.start()
    shows = (int(time.time()) // 5 + 42) * 5  # when the first slow spans of each reach the edge
    Traffic(c, lambda region, now: [span(s, "GET", now - late, 1 if now > shows else 0.01) for s, late in (("shop", LATE), ("twin", 0)) for _ in range(20)])
    time.sleep(shows - time.time())
    fired = {}
    while time.time() < shows + 100 and len(fired) < 2:
        for x in promql(c, RULE)["data"]["result"]:
            fired.setdefault(x["metric"]["service_name"], round(time.time() - shows))
        time.sleep(1)
    "twin" in fired or give_up("the rule did not fire for twin")
    verdict("shop" not in fired, f"shop and twin became 100 times slower, and the rule fired after these seconds: {fired}")
