#!/usr/bin/env python3
"""W1224. With two regions, the alert of a service whose spans come two windows late is not resolved, and hides its next outage.

`shop` runs in r1, and one span in ten comes 3 windows late. `twin` has none late. r2 has only `bank`. Both fail for 6 windows,
are well for 22, and then fail again. Takes about 5 minutes.

Right: both are resolved, and both are paged twice.
--control has no late spans.
"""
from lib import *

W, LATE = 5, 0 if CONTROL else 15
with Cluster({"r1": 1, "r2": 1}, 1, W, 2, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    c.start()
    first = (int(time.time()) // W + 20) * W
    second = first + 28 * W
    one = lambda service, end: span(service, "GET", end, error=first < end < first + 6 * W or end > second)

    def make(region, now):
        if region == "r2":
            return [span("bank", "GET", now) for _ in range(10)]
        return [one(s, now - (LATE if s == "shop" and i < 4 else 0)) for s in ("shop", "twin") for i in range(40)]
    Traffic(c, make)
    time.sleep(second - time.time())
    pager.pages("shop") and pager.pages("twin") and not pager.fires("twin") or give_up("the first outage did not go as planned")
    stuck = pager.fires("shop")
    v = c.get("changes", service="shop", **{"from": second - 60 * W, "to": second})
    say("shop's changes:", [(x["start"], x.get("end")) for x in v["changes"]], "unknown:", v["unknown"])
    wait(lambda: len(pager.pages("shop")) > 1 and len(pager.pages("twin")) > 1, 12 * W)
    verdict(stuck, f"22 windows after its outage ended, shop's alert {'still fired' if stuck else 'was resolved'}; "
                   f"two outages gave it {len(pager.pages('shop'))} page(s), and its twin {len(pager.pages('twin'))}")
