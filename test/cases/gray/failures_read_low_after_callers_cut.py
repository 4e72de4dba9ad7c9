#!/usr/bin/env python3
"""After a short cut of the callers' region, a rule reads steady failed calls to a late callee at about half, with no warning (P103, P244).

r2 calls r1 three times a second. One of them fails, in the callee only, whose spans are always two windows late. r2's link is cut for 17 s.
Right: each run without a warning reads 1 failure a second, within 20%. --control leaves the cut out.
"""
from lib import *

W = 10
with Cluster({"r1": 1, "r2": 1}, 1, W, 4) as c:
    c.start(), c.at(0)
    t0, due, wrong = round(time.time()), collections.defaultdict(list), []
    def until(s): time.sleep(max(t0 + s - time.time(), 0))
    def load():
        for i in range(109):
            until(i + 0.6)
            clients = [span("front", "call", t0 + i + 0.5, 0.2, 3, attrs={"peer.service": "back"}) for _ in range(3)]
            due[i + 2 * W] = [span("back", "serve", t0 + i + 0.45, 0.1, 2, x, j == 0) for j, x in enumerate(clients)]
            c.send("r2", clients), due[i] and c.send("r1", due[i])
    def cut():
        until(51)
        pairs = c.cut(c.groups["r2"], c.centers)
        until(68)
        c.heal(pairs)
    thread(load), CONTROL or thread(cut)
    for s in range(79, 110, W):
        until(s + 0.123)
        a = c.get("/api/v1/query", query='sum(rate(traces_service_graph_request_failed_total{server="back"}[40s]))', time=t0 + s + 0.123) or give_up("a run failed")
        value = sum(float(r["value"][1]) for r in a["data"]["result"])
        say(s, value, a.get("warnings", ""))
        if abs(value - 1) > 0.2 and not a.get("warnings"):
            wrong.append(value)
    verdict(wrong, f"runs that were off with no warning: {wrong}")
