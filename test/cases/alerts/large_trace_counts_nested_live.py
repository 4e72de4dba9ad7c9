#!/usr/bin/env python3
"""W1225. In a trace of over 1,024 spans, the live counts take every nested consumer span for a request.

One request to the edge has one trace: a consumer that processes a batch, with a consumer span under it for each of 1,100 messages.

Right: the live count equals the exact one.
--control has 1,000 messages.
"""
from lib import *

W = 10
with Cluster({"r1": 1}, 1, W, 3) as c:
    c.start()
    time.sleep(25)
    c.at(2)
    now = time.time()
    end = int(now) // W * W + W
    attrs = {"messaging.system": "kafka", "messaging.destination.name": "orders", "messaging.operation.type": "process"}
    top = span("shop", "process batch", now, 1, 5, attrs=attrs)
    c.send("r1", [top] + [span("shop", "process", now - 0.1, 0.001, 5, top, attrs=attrs) for _ in range(1000 if CONTROL else 1100)])
    c.applied(end + W) or give_up("the window did not come")
    answers = [promql(c, f"sum(increase({s}[10s]))", time=end) for s in ("tracefold_live_requests_total", 'traces_span_metrics_calls_total{tracefold_nested=""}')]
    live, exact = (float(a["data"]["result"][0]["value"][1]) for a in answers)
    verdict(live != exact, f"{live:g} live requests and {exact:g} exact ones; warnings: {answers[0].get('warnings')}")
