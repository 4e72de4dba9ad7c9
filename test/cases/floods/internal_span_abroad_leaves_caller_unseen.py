#!/usr/bin/env python3
"""W1205. A trace goes from r2 to an internal span in r1, and on to a server span of the same service in r2, which comes two windows later.
All three are counted, yet the exact counts have the server as received from `(caller not seen)` for good, with no mark.

--control has the internal span in r2 as well.
"""
from lib import *

with Cluster({"r1": 1, "r2": 1}, 1, 10, 6) as c:
    c.start()
    time.sleep(10)
    c.at(2)
    now = time.time()
    roots = [span("gateway", "GET /", now, 0.3) for _ in range(20)]
    steps = [span("shop", "step", now, 0.2, 1, r) for r in roots]
    c.send("r2", roots)
    c.send("r2" if CONTROL else "r1", steps)
    time.sleep(22)
    c.applied(c.send("r2", [span("shop", "serve", now, 0.1, 2, s) for s in steps]) + 20) or give_up("the windows did not come")
    time.sleep(5)
    window = int(now) // 10 * 10
    J = c.get("edges", service="shop", callers="true", **{"from": window, "to": window + 10})
    unseen = sum(o["received"]["count"] for o in J["edges"] + J.get("edges_without_calls", []) if o["caller"] == "(caller not seen)")
    verdict(unseen and not J["incomplete"], f"{unseen} of 20 servers whose ancestors were all sent are from (caller not seen); marks {J['incomplete']}")
