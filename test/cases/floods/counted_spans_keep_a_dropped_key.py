#!/usr/bin/env python3
"""X1209. A model that waits in the spool is rewritten when a key is dropped. Its rows lose a route or a peer only if the service's table of
attributes has that key. Spans that were only counted are in no such table, so their dropped values cross the link and show in every answer.

--control leaves out the flood.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    edge, = c.groups["r1"]
    edge.set("shard_rate", "40kB")
    c.start()
    flood = Flood(c, "r1", 50)
    time.sleep(15)
    cut = c.cut([edge], c.centers)
    if not CONTROL:
        flood.rate = 4500
        wait(lambda: flood.skipped() > 5, 200) or give_up("the region never only counted")
    now = time.time()
    server = span("shop", "GET", now, 0.2, attrs={"url.path": "/patients/alice-private"})
    c.send("r1", [server, span("shop", "POST", now, 0.1, 3, server, attrs={"server.address": "clinic-private.example.com"})])
    time.sleep(6)
    flood.rate = 50
    time.sleep(35)
    edge.set("drop_keys", "[url.path, server.address]")
    edge.stop(signal.SIGTERM); edge.start()
    wait(edge.ready, 60) or give_up("the edge did not return")
    time.sleep(5)
    c.get("operations", service="shop")["operations"] and give_up("the window crossed before the key was dropped")
    c.heal(cut)
    c.applied(time.time()) or give_up("the windows did not come")
    sum(o["count"] for o in c.get("operations", service="shop")["operations"]) == 2 or give_up("the spans do not count")
    shown = {route: sorted({v.decode() for v in re.findall(rb"\w+-private", c.ask("/tracefold/v1/" + route, service="shop", **more)[1])})
             for route, more in dict(operations={"by": "http.route,peer.service"}, edges={"peers": "true"}, export={}).items()}
    verdict(any(shown.values()), f"values of dropped keys that were shipped after the drop, and show: {shown}")
