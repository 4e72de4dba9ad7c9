#!/usr/bin/env python3
"""After one planned restart of an edge, empty searches and graphs from the rings are errors, even for a time long before it.

The edge gets SIGTERM, as in the guide's "Change a setting", stops cleanly and starts again. It loses nothing.
A range that ended 20 s before the signal was complete until then. Now Traces Drilldown's graph of failed root spans is a 404,
"data is missing", where it drew zeros. A search with no match is a 404 too, and a right count is labelled "some spans are missing".

Right: the answers about that range are the same as before the restart.
--control restarts nothing.
"""
from lib import *

W = 10
with Cluster({"r1": 3}, 1, W, 4) as c:
    c.start()
    c.applied(time.time() + 1) or give_up("no window came")
    c.at(3)
    now = time.time()
    w = int(now) // W * W
    for edge in c.groups["r1"]:
        c.send("r1", [span("shop", "GET /", now) for _ in range(10)], edge)
    time.sleep(w + W + 20 - time.time())

    def answers():
        one = {"start": w, "end": w + W}
        asked = {"the graph of errors": c.ask("/tempo/api/metrics/query_range", q="{" + RING_ONLY + " && status=error} | rate()", step="5s", **one),
                 "a search": c.ask("/tempo/api/search", q="{status=error}", **one),
                 "a count": c.ask("/tempo/api/metrics/query", q="{" + RING_ONLY + "} | count_over_time()", **one)}
        for name, (code, body, _) in asked.items():
            say(name, code, body.decode()[:230].strip())
        return [name for name, (code, _, warnings) in asked.items() if code != 200 or warnings]

    answers() and give_up("the range was not complete before the restart")
    if not CONTROL:
        edge = c.groups["r1"][1]
        edge.stop(signal.SIGTERM)
        edge.proc.returncode == 0 or give_up("the edge did not stop cleanly")
        edge.start()
        wait(edge.ready, 60) or give_up("the edge did not return")
    time.sleep(20)
    changed = answers()
    verdict(changed, f"refused or said to lack data: {changed}")
