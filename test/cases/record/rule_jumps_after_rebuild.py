#!/usr/bin/env python3
"""After a region is rebuilt, a rule's rate counts the spans that were queued for its lost windows, but not those windows' time.

`shop` has a steady 20 spans a second. Its one edge loses its disk and is away for eight windows, while the sender queues the spans, as the Collector does.
Right: two windows after the queue has been delivered, a rate over twelve windows is near 20. --control keeps the disk.
"""
from lib import *

W, G = 5, 2
with Cluster({"r1": 1}, 1, W, G) as c:
    c.start()
    edge, since = c.groups["r1"][0], int(time.time())
    def flush():
        global since
        now = int(time.time())
        now > since and c.send("r1", [span("shop", "get", t + .5) for t in range(since, now) for _ in range(20)])
        since = now
    def run(seconds):
        rates, end = [], time.time() + seconds
        while time.time() < end:
            flush(), time.sleep(.5)
            rates += [round(float(r["value"][1]), 1) for r in c.get("/api/v1/query", query=f"sum(rate(traces_span_metrics_calls_total[{12 * W}s]))")["data"]["result"]]
        return [r for i, r in enumerate(rates) if rates[i - 1] != r or not i]
    say("before:", run(30))
    edge.stop()
    CONTROL or edge.wipe()
    time.sleep(8 * W)
    c.start()
    rates, third = run(1), (since // W + 3) * W
    while not c.applied(third, .1):
        rates += run(.5)
    rates += run(.5)
    say("after the outage, a steady 20/s reads as", rates)
    sys.exit(rates[-1] > 30)
