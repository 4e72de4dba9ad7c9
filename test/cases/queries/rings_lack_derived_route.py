#!/usr/bin/env python3
"""A TraceQL count by route changes with one more condition that every span meets, if the route was made from a path.

Right: both counts are the same, or one is refused or `PARTIAL`. --control sends the route itself.
"""
from lib import *

W = 10
with Cluster({"r1": 1}, 1, W, 4) as c:
    c.start()
    time.sleep(W)
    c.at(2)
    now = time.time()
    w = int(now) // W * W
    c.send("r1", [span("shop", "GET", now, kind=2, attrs={"http.request.method": "GET", "http.route" if CONTROL else "url.path": "/cart"}) for _ in range(20)])
    c.applied(w + 3 * W) or give_up("the window did not come")
    time.sleep(max(0, w + W + 16 - time.time()))
    both = [metric(c, '{ span.http.route = "/cart"%s } | count_over_time()' % more, w, w + W, W) for more in ("", " && " + RING_ONLY)]
    sums, rings = (a.values[()] for a in both)
    verdict(sums != rings and all(a.code == 200 and "PARTIAL" not in a.said for a in both), f"the sums count {sums:g} and the rings {rings:g}")
