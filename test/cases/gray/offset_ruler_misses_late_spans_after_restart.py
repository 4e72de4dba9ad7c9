#!/usr/bin/env python3
"""After a plain restart of its center node, a ruler with a delay never sees the late spans of one model.

The ruler asks as Prometheus does with `query_offset` of two windows: once a window, with no `step`, about a time inside a window, half a window
from any delivery. Beside punctual traffic, one failed span a window comes 4 windows late. The center restarts between two runs, so no run fails.

Right: every failed span is in some run.
--control leaves the restart out.
"""
from lib import *

W, G = 10, 4
with Cluster({"r1": 1}, 3, W, G) as c:
    c.start()
    c.applied(time.time())
    node, sent, seen = c.centers[0], [], set()
    for run in range(13):
        c.at(9)
        now = round(time.time())
        a = c.get("/api/v1/query", node, query=f'increase(traces_span_metrics_calls_total{{status_code="STATUS_CODE_ERROR"}}[{W}s]) > 0', time=now - 2 * W) or give_up("a run failed")
        names = [s["metric"]["span_name"] for s in a["data"]["result"]]
        seen.update(names)
        say(names, a.get("warnings", []), a.get("infos", []))
        late = [span("shop", f"failed-{run}", now - 4 * W, error=True)] * (5 <= run <= 9)
        sent += [s["op"] for s in late]
        c.send("r1", late + [span("shop", "fine", now - 3) for _ in range(200)])
        if run == 8 and not CONTROL:
            node.stop(signal.SIGINT)
            node.start()
            say(node, "restarts")
    missed = [x for x in sent if x not in seen]
    verdict(missed, f"of {len(sent)} failed spans, these were in no run: {missed}")
