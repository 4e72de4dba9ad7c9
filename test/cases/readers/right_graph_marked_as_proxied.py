"""A right graph is marked for good. The service "stripe" takes requests from browsers, and another service calls the outside host stripe.com.
Likewise "front" takes browsers' requests, and does not trace a monitor's GET /healthz. No call shares a trace, or a window, with any request.

--control: the requests have no parent.
"""
from lib import *
with Cluster(window=3, grace=1) as c:
    t, hosts = c.next_window(), {"stripe": "stripe.com", "front": "front"}
    c.send([span("monitor", "GET", CLIENT, t + .1, .01, attrs={"http.request.method": "GET", "server.address": h, "http.response.status_code": 200}) for h in hosts.values() for _ in range(3)])
    c.next_window()
    for _ in range(4):
        u = c.next_window()
        c.send([span(n, "POST /pay", SERVER, u + .1, .01, None if CONTROL else span("browser", "x", CLIENT, u, 1), attrs={"http.request.method": "POST"}) for n in hosts for _ in range(500)])
    c.wait(u + 9)
    answers = {"all": c.api("edges", peers="true"), "front": c.api("edges", service="front", callers="true")}
    print([(r["caller"], r["callee"], r["calls"]) for r in answers["all"]["edges"]])
    rule = c.prom('sum by (server) (increase(traces_service_graph_request_total{server=~"stripe.*"}[30s]))', time=u + 3)
verdict(["%s: %s" % (k, r) for k, a in answers.items() for r in a["incomplete"] if "proxy" in r["reason"]] + [w for w in rule.get("warnings", []) if "proxy" in w])
