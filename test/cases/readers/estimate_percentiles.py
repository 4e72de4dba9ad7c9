#!/usr/bin/env python3
"""The `estimate` of `operations` has a wrong p99 when the sampling weight is no whole number, with no flag.

Every span states the same rate, so weighting cannot move a percentile. 990 of 1,000 spans take 20 ms and 10 time out at 5 s: p99 is 20 ms.
At 10% (`ot=th:e666`, the specification's own spelling) the estimate says 5 s, while PromQL's traces_estimated_ twin says 20 ms.
P92: the estimate is the same figures with each span weighted. P105: histogram_quantile equals `operations`. P42: within 1.1%.
The second operation mixes two rates, and there the estimate loses the slow tail.

--control samples at 12.5% (`th:e`) and 50% (`th:8`), whose weights are whole.
"""
from fractions import Fraction
from lib import *

A, B = ("e", "8") if CONTROL else ("e666", "4")
SENT = {"one rate": [(.02, A)] * 990 + [(5, A)] * 10, "two rates": [(.02, "0")] * 110 + [(5, B)]}
weight = lambda th: Fraction(16 ** len(th), 16 ** len(th) - int(th, 16))
with Cluster() as c:
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t, problems = c.next_window(), []
    c.send([span("shop", name, SERVER, t + 1, d, state="ot=th:" + th) for name, all in SENT.items() for d, th in all])
    c.wait(t + 15)
    for row in c.api("operations", service="shop", from_=t, to=t + 5)["operations"]:
        sent = SENT[row["operation"]]
        true = .02 if sum(weight(th) for d, th in sent if d < 1) >= Fraction(99, 100) * sum(weight(th) for _, th in sent) else 5
        prom = c.prom('histogram_quantile(0.99, sum(increase(traces_estimated_spanmetrics_latency{span_name="%s"}[5s])))' % row["operation"], time=t + 5)
        got = row["estimate"]["p99_ns"] / 1e9
        print(row["operation"], ": true weighted p99", true, "; estimate", got, "; PromQL", prom["data"]["result"][0]["value"][1])
        if abs(got - true) > .011 * true and not row["estimate"].get("coarsened"):
            problems.append("%s: the estimate's p99 is %.3f s for %.3f s" % (row["operation"], got, true))
    verdict(problems)
