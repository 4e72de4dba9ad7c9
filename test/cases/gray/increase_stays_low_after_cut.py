#!/usr/bin/env python3
"""After a link cut has healed and all is delivered and joined, a rule's `increase` reads steady calls as low for its whole range, with no warning.

Each second r1 makes 10 calls to r2. The servers' spans always come 1.5 windows late, as behind a tail sampler. r2's link is cut for 7 windows.
A rule asks one node about the present, once a window, for the increase over 5 windows. Only answers without any warning are judged.

Right: it reads 500.
--control leaves the cut out.
"""
from lib import *

W, G = 10, 4
with Cluster({"r1": 1, "r2": 1}, 1, W, G) as c:
    c.start()
    c.applied(time.time())
    def load():
        now, held = int(time.time()) + 0.5, []
        while True:
            now += 1
            time.sleep(max(now - time.time(), 0))
            clients = [span("front", "call", now, 0.2, 3, attrs={"peer.service": "far"}) for _ in range(10)]
            held.append([span("far", "serve", now - 0.05, 0.1, 2, x) for x in clients])
            c.send("r1", clients)
            len(held) > 15 and c.send("r2", held.pop(0))
    thread(load)
    time.sleep(4 * W)
    low = []
    for run in range(15):
        c.at(1)
        now, got = round(time.time()), {}
        for f in ("rate", "increase"):
            a = c.get("/api/v1/query", query=f'sum({f}(traces_service_graph_request_total{{server="far"}}[{5 * W}s]))', time=now)
            got[f] = sum(float(s["value"][1]) for s in a["data"]["result"])
        say(got, len(a.get("warnings", [])), "warnings")
        if run > 7 and got["increase"] < 450 and not a.get("warnings"):
            low.append(got["increase"])
        if run in (0, 7) and not CONTROL:
            c.at(7)
            pairs = c.heal(pairs) if run else c.cut(c.groups["r2"], c.centers)
            say("healed" if run else "r2's link is cut")
    verdict(low, f"runs that read under 450 for 500, with no warning: {low}")
