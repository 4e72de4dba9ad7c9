#!/usr/bin/env python3
"""W1221. A steady service whose spans come over ten minutes late gets a critical page that its traffic has stopped.

Its host's clock is 11 minutes slow. Nothing about it ever changes. Takes about 15 minutes, since the region must be older than that.

Right: no page.
--control makes the clock 9 minutes slow.
"""
from lib import *

W, LATE = 20, 540 if CONTROL else 660
with Cluster({"r1": 1}, 1, W, 4, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    c.start()
    Traffic(c, lambda region, now: [span(s, "GET", now - late) for s, late in (("shop", LATE), ("bank", 0)) for _ in range(10)])
    wait(lambda: pager.events, 660 + 10 * W)
    c.applied(time.time() - 3 * W, 5) or give_up("the windows did not come")
    verdict(pager.events, "steady traffic paged: " + pager.events[0][2]["annotations"]["description"] if pager.events else "nobody was paged")
