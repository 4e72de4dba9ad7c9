"""After a backlog, a rule's error ratio (rate of errors / rate of all) is many times the truth, and passes 100%.

shop calls bank 10 times a window, and all succeed. Once, a Collector's backlog comes: 1,000 old calls, of which 100 failed.
No window, and no set of windows or models, has over 10% errors. From the second run on, the rate of all drops the backlog and the rate of errors keeps it.
--control sends the same 1,000 calls on time. Release c298602d passes without --control.
"""
from lib import *

def calls(t, n, bad):
    out = []
    for i in range(n):
        a = span("shop", "GET", CLIENT, t, .02, error=i < bad, attrs={"http.request.method": "GET", "server.address": "bank"})
        out += [a, span("bank", "GET /pay", SERVER, t - .001, .01, a, error=i < bad)]
    return out

RULES = {"spans": 'sum(rate(traces_span_metrics_calls_total{service_name="bank",status_code="STATUS_CODE_ERROR"}[25s])) / sum(rate(traces_span_metrics_calls_total{service_name="bank"}[25s]))',
         "graph": 'sum(rate(traces_service_graph_request_failed_total{server="bank"}[25s])) / sum(rate(traces_service_graph_request_total{server="bank"}[25s]))'}
problems = []
with Cluster() as c:
    for w in range(17):
        t = c.next_window()
        c.send(calls(t + .04, 10, 0))
        if w == 9:
            for k in range(4): c.send(calls(t + .04 - (0 if CONTROL else 5 * (k + 2)), 250, 25))
        time.sleep(t + 4.4 - time.time())
        for name, q in RULES.items():
            a = c.prom(q)
            got = [float(r["value"][1]) for r in a["data"]["result"]]
            if w >= 9: print(w, name, got, a.get("warnings"))
            if got and got[0] > .101: problems.append("run %d: the %s error ratio is %.0f%%, and no window had over 10%%" % (w, name, 100 * got[0]))
verdict(problems)
