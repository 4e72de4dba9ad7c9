#!/usr/bin/env python3
"""W1228. Before missing ticks, the live graph of a service whose spans take a while to come is zero for good, with no warning.

`shop` serves 20 requests a second, and its spans come 30 s late, as behind a tail sampler. The link is cut for 70 s.
The requests that ended in the 30 s before the cut were acknowledged during it, in ticks that the center never gets.

Right: those ticks have their requests, or no value, or a warning and tracefold_live_complete at 0.
--control does not cut the link.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 3) as c:
    c.start()
    Traffic(c, lambda region, now: [span("shop", "GET", now - 30) for _ in range(20)])
    cut = (int(time.time()) // 5 + 13) * 5
    time.sleep(cut + 1 - time.time())
    pairs = [] if CONTROL else c.cut(c.groups["r1"], c.centers)
    time.sleep(70)
    c.heal(pairs)
    c.applied(time.time()) or give_up("the windows did not come")
    ask = lambda q: promql(c, q, start=cut - 40, end=cut - 10, step=5)
    live, complete, exact = map(ask, ("sum(rate(tracefold_live_requests_total[5s]))", "tracefold_live_complete", "sum(rate(traces_span_metrics_calls_total[10s]))"))
    values = lambda a: [float(v) for s in a["data"]["result"] for _, v in s["values"]]
    say("live:", values(live), "warnings:", live.get("warnings"), "complete:", values(complete), "exact:", values(exact))
    verdict(0 in values(live) and not live.get("warnings"), f"a steady 20 requests a second read as {values(live)}, with the warnings {live.get('warnings')}")
