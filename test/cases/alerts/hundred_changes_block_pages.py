#!/usr/bin/env python3
"""W1226. While 100 services have a lasting change, another's outage pages nobody, though the limit is 200 alerts.

105 small services of r1 fail every request, as in an outage of that region. Later half the requests of the far larger `shop`, in r2, fail.

Right: shop is paged with its first window.
--control has 95 such services. --real passes the alerts on to a real Alertmanager.
"""
from lib import *

W, BROKEN = 5, 95 if CONTROL else 105
with Cluster({"r1": 1, "r2": 1}, 1, W, 2, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    "--real" in sys.argv and pager.alertmanager()
    c.start()
    stop = (int(time.time()) // W + 12) * W
    outage = stop + 10 * W

    def make(region, now):
        if region == "r2":
            return [span("shop", "GET", now, error=now > outage and i % 2 == 0) for i in range(100)]
        return [span(f"small-{k}", "GET", now, error=k < BROKEN and now > stop) for k in range(105) for _ in range(6)]
    Traffic(c, make)
    time.sleep(outage - time.time())
    len(pager.firing) >= 95 or give_up("the small services were not paged")
    wait(lambda: pager.pages("shop"), 16 * W)
    c.applied(time.time() - 4 * W, 5) or give_up("the windows did not come")
    own = c.get("changes", service="shop", **{"from": stop, "to": int(time.time())})["changes"]
    say("shop's own page has", [x["shifts"] for x in own], "| receivers:", c.get("receivers")["receivers"])
    verdict(not pager.pages("shop"), f"{len(pager.firing)} alerts are open, and shop, which has failed half its requests for {time.time() - outage:.0f} s, has {len(pager.pages('shop'))}")
