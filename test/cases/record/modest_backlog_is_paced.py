#!/usr/bin/env python3
"""A backlog far under the stated 250,000 pairs of a row and a late window is refused, and its window is marked.

One operation has 2,000 routes, with three spans for each in each of 45 past windows: 90,000 pairs. Senders spread them over three edges.
All three see the same pairs, so a third of the bound is too little for each. --control sends everything to one edge of a region of one.
"""
from lib import *

W, ROUTES, WINDOWS = 30, 2000, 45
with Cluster({"r1": 1 if CONTROL else 3}, 1, W, 4, ["--memory-bytes", "2GiB"]) as c:
    c.start()
    now, edges, refused = time.time(), c.groups["r1"], collections.Counter()
    bodies = [otlp([span("depot", "GET", now - 1000 - (WINDOWS - w) * W, attrs={"http.route": f"/r{i}"}) for i in range(ROUTES)]) for w in range(WINDOWS) for _ in range(3)]
    c.at(1)
    began = time.time()
    for i, body in enumerate(bodies):
        while (answer := c.http.call(edges[i % len(edges)].ip, 4318, "/v1/traces", "ingest-r1", body, timeout=30))[0] != 200:
            refused[answer[1][:130]] += 1
            time.sleep(1)
    took = time.time() - began
    c.applied(time.time()) or sys.exit(2)
    windows = c.get("windows")["windows"]
    counted = sum(o["count"] for o in c.get("operations", **{"from": int(now) - 3600, "to": int(now)})["operations"])
    say(f"{counted} spans were counted, and sending took {took:.0f} s;", dict(refused), {m for w in windows for m in w["incomplete"]})
    counted == 3 * ROUTES * WINDOWS or sys.exit(2)
    if any(b"minutes late" in text for text in refused):
        sys.exit(f"a backlog of {ROUTES * WINDOWS} pairs was paced")
