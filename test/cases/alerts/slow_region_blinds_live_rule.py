#!/usr/bin/env python3
"""W1227. The shipped rule RequestsFailNow never fires for a region whose clock is over 30 s behind the center's.

r1's clock is 40 s slow, and r2's is right. In both, every request of `shop` begins to fail. The rule is that of deploy/live-alerts.yaml.

Right: it fires for both.
--control sets r1's clock right.
"""
from lib import *

SLOW = 0 if CONTROL else option("--slow", 40)
by = lambda x: f"sum by (region, service_name) (increase(tracefold_live_requests_total{x}))"
ALL, FAILED = by("[30s]"), by('{status_code="STATUS_CODE_ERROR"}[30s]')
GOOD_BEFORE, BEFORE = by('{status_code!="STATUS_CODE_ERROR"}[4m] offset 30s'), by("[4m] offset 30s")
RULE = f"{FAILED} > {ALL} * 0.05 > {ALL} * 3 * (1 - {GOOD_BEFORE} / ({BEFORE} >= 50)) + 10"
with Cluster({"r1": 1, "r2": 1}, 1) as c:
    start_with_clock(c.groups["r1"][0], -SLOW) if SLOW else None
    c.start()
    outage = time.time() + 120
    Traffic(c, lambda region, now: [span("shop", "GET", now - SLOW * (region == "r1"), error=now > outage) for _ in range(50)])
    time.sleep(outage - time.time())
    clocks = {r["name"]: unix(r["heartbeat"]["status"]["clock"]) for r in c.get("regions")["regions"]}
    abs(clocks["r2"] - clocks["r1"] - SLOW) < 10 or give_up("the region's clock is not as planned")
    show = lambda q: {x["metric"]["region"]: float(x["value"][1]) for x in promql(c, q)["data"]["result"]}
    fired = {}
    while time.time() < outage + 70:
        for region in show(RULE):
            fired.setdefault(region, round(time.time() - outage))
        time.sleep(2)
    say("failed:", show(FAILED), "baseline:", show(BEFORE), "complete:", show("tracefold_live_complete"), "warnings:", [w for w in promql(c, RULE).get("warnings", []) if "r1" in w])
    "r2" in fired or give_up("the rule did not fire for r2")
    verdict("r1" not in fired, f"in 70 s of an outage in r1 and r2, the rule fired after these seconds: {fired}")
