#!/usr/bin/env python3
"""L1204. In a flood, intake stores only a profile's totals, and the digest of its request covers what is stored. So the same request has another digest
once the flood is over, and counts twice when only digests are left: here after a rebuild of the region, and otherwise after 16 minutes on small disks.
A request of spans that is sent beside it counts once.

--control leaves out the flood.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    edge, = c.groups["r1"]
    edge.set("shard_rate", "40kB")
    c.start()
    flood = Flood(c, "r1", 50)
    time.sleep(15)
    if not CONTROL:
        flood.rate = 4000
        wait(lambda: flood.skipped() > 5, 200) or give_up("the region never stored slim spans")
    now = int(time.time())
    spans = [span("shop", "checkout", now)]
    def send():
        for i in range(5):
            path = f"/ingest?format=folded&name=shop%7Bhost=h{i}%7D&from={now - 10}&until={now}"
            wait(lambda: c.http.call(edge.ip, 4318, path, "ingest-r1", "main;work 10\n", "text/plain", 15)[0] == 200, 90) or give_up("no edge took the profile")
        return c.send("r1", spans)
    def counted():
        J = c.get("profiles", service="shop")
        return sum(p["profiles"] for p in J["profiles"]), sum(o["count"] for o in c.get("operations", service="shop")["operations"]), sorted({m["code"] for m in J["incomplete"]})
    sent = send()
    flood.rate = 0
    c.applied(sent + 50) or give_up("the windows did not come")
    say("before:", counted())
    edge.stop(); edge.wipe(); edge.start()
    wait(edge.ready, 120) or give_up("the edge did not return")
    time.sleep(15)
    c.applied(send() + 20) or give_up("the windows did not come")
    profiles, count, marks = counted()
    verdict((profiles, count) != (5, 1), f"5 profiles count as {profiles}, and 1 span as {count}; marks {marks}")
