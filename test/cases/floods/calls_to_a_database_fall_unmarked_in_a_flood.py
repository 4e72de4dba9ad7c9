#!/usr/bin/env python3
"""W1203. While a region only counts traces, its calls are too low and say so. They do not say so if the query names only the callee,
and that is a database, a topic or an outside host, since the mark is looked for under the callee's name as a service.

--control leaves out the flood.
"""
from lib import *

PEERS = {"orders": (3, {"db.system.name": "postgresql", "db.namespace": "orders"}), "cards.example.com": (3, {"server.address": "cards.example.com", "http.request.method": "POST"}),
         "jobs": (4, {"messaging.system": "kafka", "messaging.destination.name": "jobs"})}
with Cluster({"r1": 1}, 1, 10, 6) as c:
    c.groups["r1"][0].set("shard_rate", "40kB")
    c.start()
    flood = Flood(c, "r1", 50)
    time.sleep(15)
    if not CONTROL:
        flood.rate = 4000
        wait(lambda: flood.skipped() > 5, 150) or give_up("the region never only counted")
    now = time.time()
    roots = [span("shop", "checkout", now, 0.1) for _ in range(50)]
    c.send("r1", roots + [span("shop", "to " + name, now, 0.01, kind, r, attrs=attrs) for r in roots for name, (kind, attrs) in PEERS.items()])
    time.sleep(8)
    flood.rate = 50
    end = int(now) // 10 * 10 + 10
    c.applied(end + 20) or give_up("the windows did not come")
    wrong = []
    for name in PEERS:
        for labels in (f'client="shop",server="{name}"', f'server="{name}"'):
            J = c.get("/api/v1/query", query=f"sum(increase(traces_service_graph_request_total{{{labels}}}[10s]))", time=end)
            calls, said = sum(float(x["value"][1]) for x in J["data"]["result"]), [w for w in J.get("warnings", []) if "only counted" in w or "calls" in w]
            say(labels, calls, "of 50 calls;", [w[:60] for w in J.get("warnings", [])])
            calls != 50 and not said and wrong.append(f"{{{labels}}} has {calls:.0f}")
    verdict(wrong, f"answers that lack some of 50 calls, and have no mark for it: {wrong}")
