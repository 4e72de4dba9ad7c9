#!/usr/bin/env python3
"""After a center node restarts, a rule gets the last window of a region that has long been overdue, as if it had just come.

r1's link is cut just after it delivers a window with failures. When it is well overdue, the center restarts.
Right: an overdue region has no value until it delivers again. --control does not restart.
"""
from lib import *

W, G = 5, 2
with Cluster({"r1": 1}, 1, W, G) as c:
    c.start()
    rule = lambda: c.get("/api/v1/query", query=f'sum(increase(traces_span_metrics_calls_total{{status_code="STATUS_CODE_ERROR"}}[{W}s])) > 0').get("data", {}).get("result")
    c.send("r1", [span("shop", "get", time.time())])
    c.applied(time.time())
    c.at(1)
    t = time.time()
    c.send("r1", [span("shop", "get", t, error=True) for _ in range(50)])
    while unix(c.get("regions")["regions"][0]["next"]) < t: time.sleep(.01)
    c.cut(c.groups["r1"], c.centers)
    rule() or sys.exit(2)
    time.sleep(30)
    rule() and sys.exit(2)
    CONTROL or (c.centers[0].stop(15), c.centers[0].start())
    saw = [r for _ in range(60) if (r := time.sleep(.25) or rule())]
    say(len(saw), "runs saw the failures of an overdue region again", saw[:1])
    sys.exit(bool(saw))
