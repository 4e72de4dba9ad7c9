#!/usr/bin/env python3
"""W1220. While over 2% of a service's spans come late, its outage pages only after that lateness has passed.

One pod of twenty has a clock that is 90 s slow (18 windows of 5 s here; any lateness up to 10 minutes does it). Then every request
of the service fails. 95% of them are on time, and the center has them. `twin` is the same service without the slow pod.

Right: `shop` is paged with `twin`, give or take two windows. Takes about 4.5 minutes.
--control sets that pod's clock right.
"""
from lib import *

W, LATE = 5, 0 if CONTROL else 90
with Cluster({"r1": 1}, 1, W, 2, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    c.start()
    outage = (int(time.time()) // W + 30) * W

    def make(region, now):
        # Spans fail by their own times, so none is dated before the outage.
        return [span(s, "GET", now, error=now > outage) for s in ("shop", "twin") for _ in range(57)] + \
               [span("shop", "GET", now - LATE, error=now - LATE > outage) for _ in range(3)]
    Traffic(c, make)
    time.sleep(outage - time.time())
    pager.events and give_up("something paged before the outage")
    say("every request begins to fail")
    wait(lambda: pager.pages("twin"), 90) or give_up("twin was not paged")
    wait(lambda: pager.pages("shop"), 130)
    twin, shop = (pager.pages(s)[0][0] - outage if pager.pages(s) else float("inf") for s in ("twin", "shop"))
    verdict(shop > twin + 2 * W + 1, f"a service that fails every request was paged after {shop:.0f} s, and its twin without stragglers after {twin:.0f} s")
