#!/usr/bin/env python3
"""W1222. An outage that comes with a new version does not fire at once.

`shop` and `twin` both go from no failures to failing every request at the start of one window. `shop` has a new service.version then.

Right: both are paged with the first window of the outage.
--control keeps the version.
"""
from lib import *

W = 10
with Cluster({"r1": 1}, 1, W, 3, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    c.start()
    outage = (int(time.time()) // W + 9) * W
    Traffic(c, lambda region, now: [span(s, "GET", now, error=now > outage, res={"service.version": "2" if now > outage and s == "shop" and not CONTROL else "1"})
                                    for s in ("shop", "twin") for _ in range(30)])
    wait(lambda: pager.pages("twin"), outage + 60 - time.time()) or give_up("twin was not paged")
    wait(lambda: pager.pages("shop"), 12 * W)
    twin, shop = (pager.pages(s)[0][0] - outage if pager.pages(s) else float("inf") for s in ("twin", "shop"))
    verdict(shop > twin + W / 2, f"with windows of {W} s, the service was paged after {shop:.0f} s, and its twin after {twin:.0f} s")
