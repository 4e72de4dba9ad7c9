#!/usr/bin/env python3
"""W1230. A steady service whose spans are uploaded every few windows gets a critical page that its traffic has stopped.

`shop` serves 10 requests in every second, and its spans are sent every 6 windows, as by a device, a function or a file shipper.

Right: no page.
--control sends them every second.
"""
from lib import *

W, EVERY = 5, 1 if CONTROL else 30
with Cluster({"r1": 1}, 1, W, 2, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    c.start()
    Traffic(c, lambda region, now: [span("shop", "GET", now - ago) for ago in range(EVERY * (int(now) % EVERY == 0)) for _ in range(10)])
    time.sleep(240)
    c.applied(time.time() - 4 * W, 5) or give_up("the windows did not come")
    pages = pager.pages("shop")
    verdict(pages, f"steady traffic got {len(pages)} page(s), and {len(pager.firing)} alert(s) still fire")
