"""A rule's rate of failed calls reads steady failures at under half, if a small share of a series' spans are late.

In every window bank serves 1,000 calls on time, in 10 ms, of which 1 fails. One sick pod serves 3 more, which all fail after 2 s, and whose spans come six windows late.
So 4 calls fail in each window, and the p99.9 is 2 s. The rule's range is five windows.
--control has that pod's spans on time. Release c298602d passes without --control.
"""
from lib import *

def call(t, d, bad):
    a = span("shop", "GET", CLIENT, t, d + .002, error=bad, attrs={"http.request.method": "GET", "server.address": "bank"})
    return [a, span("bank", "GET /pay", SERVER, t - .001, d, a, error=bad)]

RULES = {'5 * sum(rate(traces_service_graph_request_failed_total{server="bank"}[25s]))': 4,
         'histogram_quantile(0.999, sum(rate(traces_spanmetrics_latency{service="bank"}[25s])))': 2}
problems = []
with Cluster() as c:
    for w in range(19):
        t = c.next_window()
        c.send([s for i in range(1000) for s in call(t + .04, .01, i == 0)])
        time.sleep(t + 3.5 - time.time())
        c.send([s for i in range(3) for s in call(t + 3 - (0 if CONTROL else 30), 2, True)])
        time.sleep(t + 4.4 - time.time())
        for q, want in RULES.items():
            a = c.prom(q)
            if w >= 15:
                got = float(a["data"]["result"][0]["value"][1])
                if abs(got / want - 1) > .02: problems.append("run %d: %s is %g for %g, with warnings %s" % (w, q, got, want, a.get("warnings")))
verdict(problems)
