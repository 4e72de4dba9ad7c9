#!/usr/bin/env python3
"""Once an edge is added to one region, graphs from the rings lose all that came before, in every region.

The guide's "Add a machine" is followed in r1. The new edge never had a span, and the other edges' rings still hold them all, as a search shows.
But a graph that only the rings can draw is now a 404 for a range that it drew before. It draws r2 only if it is grouped or filtered by region.

Right: the graph has the same spans as before.
--control adds no edge.
"""
from lib import *

W = 10
with Cluster({"r1": 3, "r2": 1}, 1, W, 4) as c:
    c.start()
    c.applied(time.time() + 1) or give_up("no window came")
    c.at(3)
    now = time.time()
    w = int(now) // W * W
    for region in ("r1", "r2"):
        c.send(region, [span("shop", "GET /", now) for _ in range(10)])
    time.sleep(w + W + 20 - time.time())

    def drawn():
        code, body, _ = c.ask("/tempo/api/metrics/query_range", q="{" + RING_ONLY + "} | count_over_time()", step="10s", start=w, end=w + W)
        total = sum(p.get("value", 0) for s in json.loads(body)["series"] for p in s["samples"]) if code == 200 else 0
        found = len(c.get("/tempo/api/search", q="{" + RING_ONLY + "}", start=w, end=w + W, limit=100).get("traces", []))
        say(f"a search finds {found} traces; the graph has {total} spans:", code, "" if code == 200 else body.decode().strip())
        return total

    drawn() == 20 or give_up("the graph was not whole before")
    if not CONTROL:
        sh(c.bin, "init", "--dir", c.dir + "/site", "--center", "10.7.0.101", "--region", "r1=10.7.0.11,10.7.0.12,10.7.0.13,10.7.0.14", "--data-dir", "data", "--memory-bytes", "512MiB")
        added = Node(c, "r1-edge-4", "r1", 14)
        c.nodes.append(added)
        added.start()
        wait(added.ready, 60) or give_up("the new edge did not start")
    time.sleep(20)
    after = drawn()
    verdict(after != 20, f"the graph has {after} of 20 spans")
