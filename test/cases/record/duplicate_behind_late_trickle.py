#!/usr/bin/env python3
"""P172, P173, P18: beside a steady trickle of late spans, a duplicate in another batch counts twice though its fingerprint is still kept.

One region of three edges with empty disks, no fault. 100 spans of `orders` are acknowledged (good clock), and 100 of `fast` (clock 8 minutes ahead).
For 45 windows, `mobile` sends a few spans of those two moments in each window, each once. 18 minutes later, the 200 come again in other batches,
and 100 new late spans of `once` come for the first time. All should count once, and no window should be marked.
--control sends no trickle. Takes 20 minutes. Exit 1 if the bug shows.
"""
from lib import *

W = 2
with Cluster({"r1": 3}, 1, W, 2) as c:
    c.start()
    time.sleep(10)
    t = (int(time.time() * 1e9) >> 32 << 32) / 1e9 - 2
    first = {"orders": [span("orders", "op", t) for _ in range(100)], "fast": [span("fast", "op", t + 480) for _ in range(100)]}
    for ss in first.values():
        c.send("r1", ss)
    time.sleep(2 * W)
    for _ in range(45):
        c.send("r1", [span("mobile", "op", time.time() if CONTROL else at) for at in (t, t + 480) for _ in range(40)])
        time.sleep(W)
    until = time.time() + 16 * 60 + 40
    while time.time() < until:
        c.send("r1", [span("steady", "op", time.time())])
        time.sleep(5)

    def look(step):
        c.applied(time.time() + 2 * W) or sys.exit("not delivered")
        out = {}
        for service, at in (("orders", t), ("once", t), ("fast", t + 480)):
            a = c.get("operations", service=service, **{"from": int(at) // W * W, "to": int(at) // W * W + W})
            out[service] = sum(o["count"] for o in a["operations"]), [m["reason"] for m in a.get("incomplete") or []]
        say(step, out)
        return out
    look("before:")
    c.send("r1", [span("once", "op", t) for _ in range(100)])
    marked = look("after late spans that came once:")["once"][1]
    for ss in first.values():
        c.send("r1", ss[:50]), c.send("r1", ss[50:])
    out = look("after the duplicates:")
    wrong = marked or any(n != 100 for n, _ in out.values())
    say("BUG" if wrong else "ok")
    sys.exit(1 if wrong else 0)
