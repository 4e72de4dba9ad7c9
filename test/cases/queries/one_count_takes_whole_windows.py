#!/usr/bin/env python3
"""One TraceQL count for a range takes every window that the range touches, and does not say so. The rings count the range itself.

A service has 10 spans a second. For 20 s that begin in the middle of a window of 10 s, `count_over_time` gives 300 with no status
and no message. With a condition that every span meets, and that sends the query to the rings, it gives 200.

Right: the count is that of the range, or the answer is `PARTIAL` or names the range that it counted.
--control asks for a range of whole windows.
"""
from lib import *

W = 10
with Cluster({"r1": 1}, 1, W, 4) as c:
    c.start()
    time.sleep(W)
    c.at(1)
    w = int(time.time()) // W * W
    c.send("r1", [span("shop", "GET", w + k / 10 + 0.05) for k in range(400)])
    c.applied(w + 5 * W) or give_up("the window did not come")
    time.sleep(max(0, w + 3 * W + 16 - time.time()))
    start = w + (0 if CONTROL else 5)
    sums, rings = (metric(c, "{ %s } | count_over_time()" % condition, start, start + 20) for condition in ("", RING_ONLY))
    rings.values[()] == 200 or give_up("the rings lack spans")
    verdict(sums.values[()] != 200 and not sums.said, f"200 spans ended in the range, and the count is {sums.values[()]}, with the message {sums.said!r}")
