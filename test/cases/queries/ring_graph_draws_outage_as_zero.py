#!/usr/bin/env python3
"""A graph from the rings draws a region's outage as zero traffic, with no mark, until the outage's window is delivered.

Windows have their default length. A service sends 10 spans a second, and the region's edges cannot reach each other for 25 s, so they
take nothing. The graph has the status `PARTIAL` once the window's mark has come, which can be over a minute later.

Right: those steps have no point, or the answer is `PARTIAL`. Promise 2 says that a view "never draws a gap as zero traffic".
--control cuts nothing.
"""
from lib import *

with Cluster({"r1": 3}, 1) as c:
    edges = c.groups["r1"]
    c.start()
    time.sleep(15)
    c.at(55)
    first = int(time.time()) + 5

    def pump():
        for second in range(first, first + 70):
            time.sleep(max(0, second + 1 - time.time()))
            body = otlp([span("shop", "GET", second + k / 10 + 0.05) for k in range(10)])
            thread(lambda body=body: c.http.call(edges[0].ip, 4318, "/v1/traces", "ingest-r1", body, timeout=2))

    thread(pump)
    time.sleep(first + 15 - time.time())
    cut = [] if CONTROL else c.cut(edges, edges)
    time.sleep(25)
    c.heal(cut)
    time.sleep(first + 66 - time.time())
    code, body, _ = c.ask("/tempo/api/metrics/query_range", q="{ " + RING_ONLY + " } | rate()", start=first, end=first + 50, step=5)
    code == 200 or give_up(body)
    answer = json.loads(body)
    rates = [p["value"] for p in answer["series"][0]["samples"]]
    verdict(0 in rates and answer.get("status") != "PARTIAL", f"the graph is {rates}, with the status {answer.get('status')} and the message {answer.get('message')}")
