#!/usr/bin/env python3
"""W1208. Spans that end before a region's first window count in every answer. If they were only counted, the mark on their
calls starts at the region's first window, and so after its own end. It covers none of the windows that lack the calls.

--control leaves out the flood.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    c.groups["r1"][0].set("shard_rate", "40kB")
    old = int(time.time()) // 10 * 10 - 55
    c.start()
    flood = Flood(c, "r1", 50)
    time.sleep(15)
    if not CONTROL:
        flood.rate = 1700  # more than it can keep whole, and less than it can count
        wait(lambda: flood.whole_share() < 0.6, 150) or give_up("the region never only counted")
    clients = [span("shop", "call", old, 0.2, 3, attrs={"peer.service": "bank"}) for _ in range(100)]
    sent = c.send("r1", clients + [span("bank", "charge", old, 0.1, 2, s) for s in clients])
    time.sleep(5)
    flood.rate = 50
    c.applied(sent + 20) or give_up("the windows did not come")
    J = c.get("edges", service="shop", **{"from": old - 5, "to": old + 5})
    calls, marks = sum(o["calls"] for o in J["edges"]), [m for m in J["incomplete"] if m["code"] == "counted-only"]
    verdict(calls != 100 and not any(unix(m["start"]) <= old < unix(m["end"]) for m in marks),
            f"the window at {clock(old)} has {calls} of 100 calls, and is marked from and to {[(m['start'][11:19], m['end'][11:19]) for m in marks]}")
