#!/usr/bin/env python3
"""W1233. While a service has a warning for requests that it turns away, its outage pages nobody.

A bot makes `shop` and `bank` answer 60% of their requests with 429, which is a warning. Fourteen windows later, 30% of shop's
requests fail, and bank stops altogether. `twin` fails like shop, and has no bot.

Right: all three get a critical alert.
--control has no 429s.
"""
from lib import *

W = 4
with Cluster({"r1": 1}, 1, W, 2, flags=["--alertmanager", PAGE]) as c:
    pager = Pager(c)
    "--real" in sys.argv and pager.alertmanager()
    c.start()
    bot = (int(time.time()) // W + 12) * W
    outage = bot + 14 * W

    def one(service, i, now):
        code = 500 if i < 12 and now > outage else 429 if i >= 16 and now > bot and service != "twin" and not CONTROL else 200
        return span(service, "GET", now, error=code == 500, attrs={"http.response.status_code": code})
    Traffic(c, lambda region, now: [one(s, i, now) for s in ("shop", "bank", "twin") if s != "bank" or now < outage for i in range(40)])
    critical = lambda: sorted({a["labels"]["service"] for a in list(pager.firing.values()) if a["labels"]["severity"] == "critical"})
    wait(lambda: len(critical()) == 3, outage + 18 * W - time.time())
    "twin" in critical() or give_up("twin was not paged")
    for s in ("shop", "bank"):
        say(s, "has these changes:", [x["shifts"] for x in c.get("changes", service=s, **{"from": bot, "to": int(time.time())})["changes"]])
    verdict(len(critical()) < 3, f"shop and twin fail 30% of their requests and bank has stopped; the critical alerts are for {critical()}")
