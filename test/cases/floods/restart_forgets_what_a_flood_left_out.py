#!/usr/bin/env python3
"""W1200. An overloaded edge keeps no requests in its ring, and notes that gap only in memory. After a restart, a real trace
that lacks the spans which were acknowledged in the flood is shown with no note, and with a `complete_through` past its end.

--control leaves out the restart.
"""
from lib import *

with Cluster({"r1": 1, "r2": 1}, 1, 10, 6) as c:
    edge, = c.groups["r1"]
    edge.set("shard_rate", "40kB")
    c.start()
    flood, traces = Flood(c, "r1", 50), []
    time.sleep(20)
    flood.rate = 4000
    wait(lambda: flood.skipped() > 5, 150) or give_up("the region never stored slim spans")
    for i in range(12):
        root = span("shop", "checkout", time.time(), 0.2)
        c.send("r2", [root])
        c.send("r1", [span("bank", "charge", time.time() - 0.1, 0.05, parent=root)])
        traces.append(root)
        time.sleep(0.4)
    flood.rate = 50
    def keeps():
        n = flood.skipped(); time.sleep(2)
        return flood.skipped() == n
    wait(keeps, 200) or give_up("the flood did not end")
    time.sleep(40)

    def passes_for_whole(root):
        J = c.get("real/traces/" + root["trace"])
        spans = json.dumps(J).count('"spanId"')
        say(spans, "of 2 spans; end", clock(root["end"] / 1e9), {k: J.get(k) for k in ("partial", "notes", "complete_through")})
        return spans == 1 and not J["partial"] and not J.get("notes")
    any([passes_for_whole(t) for t in traces[:2]]) and give_up("the traces were wrong before the restart")
    if not CONTROL:
        edge.stop(signal.SIGTERM); edge.start()
        wait(edge.ready, 60) or give_up("the edge did not return")
    time.sleep(20)
    wrong = sum(passes_for_whole(t) for t in traces[2:])
    counted = sum(o["count"] for o in c.get("operations", service="bank")["operations"])
    verdict(wrong, f"{wrong} of 10 real traces lack an acknowledged span, and have no note; the center counts {counted} of those 12 spans")
