#!/usr/bin/env python3
"""W1232. After a region is rebuilt, the alert of a service that still fails is resolved, and one that has begun to fail is never paged.

`shop` fails 30% of its requests and is paged. The region then starts with empty directories, as the manual says after a disaster.
A minute later `bank` begins to fail 30% too. Both go on failing. Takes about 13 minutes.

Right: both alerts fire at the end.
--control restarts the region with its data.
"""
from lib import *

W = 5
with Cluster({"r1": 1}, 1, W, 2, flags=["--alertmanager", PAGE]) as c:
    pager, edge = Pager(c), c.groups["r1"][0]
    c.start()
    t0 = time.time()
    Traffic(c, lambda region, now: [span(s, "GET", now, error=now > t0 + at and i < 6) for s, at in (("shop", 45), ("bank", 130)) for i in range(20)])
    wait(lambda: pager.pages("shop"), 90) or give_up("shop was not paged")
    edge.stop(15)
    CONTROL or edge.wipe()
    edge.start()
    time.sleep(600 + 20 * W)
    c.applied(time.time() - 4 * W, 20) or give_up("the windows did not come")
    verdict(len(pager.firing) < 2, f"shop and bank both fail 30% of their requests, and the alerts that fire are {[a['labels']['service'] for a in pager.firing.values()]}")
