#!/usr/bin/env python3
"""P172: beside a steady trickle of late requests, a resend of the very same request counts twice after 18 minutes, not two days. No fault, empty disks.

For 45 windows, `mobile` sends a request of one past moment in each window. Then `van` sends 100 spans of that moment, and the trickle goes on for 45 more.
17 minutes later `van` sends the same bytes again. Intake looks only in the 32 oldest files of digests, and the shards in the 32 newest of fingerprints.
--control gives the trickle present times. Takes 21 minutes. Exit 1 if the bug shows.
"""
from lib import *

W = 2
with Cluster({"r1": 3}, 1, W, 2) as c:
    c.start()
    time.sleep(10)
    t = time.time() - 2
    def trickle():
        for _ in range(45):
            c.send("r1", [span("mobile", "op", time.time() if CONTROL else t) for _ in range(40)])
            time.sleep(W)
    request = [span("van", "op", t) for _ in range(100)]
    trickle(), c.send("r1", request), trickle()
    until = time.time() + 16 * 60 + 40
    while time.time() < until:
        c.send("r1", [span("steady", "op", time.time())])
        time.sleep(5)
    c.send("r1", request)
    c.applied(time.time() + 2 * W) or sys.exit(2)
    a = c.get("operations", service="van", **{"from": int(t) // W * W, "to": int(t) // W * W + W})
    count = sum(o["count"] for o in a["operations"])
    say("counted", count, "of 100; marks:", [m["reason"] for m in a["incomplete"]])
    sys.exit(count != 100)
