#!/usr/bin/env python3
"""As a cut-off region becomes overdue, a rule reads its steady calls as 0 with `increase`, and calls into it as doubled with `rate`.

Each second r2 has 10 calls within itself (to `home`), and gets 10 from r1 (to `far`). All those spans come on time. One more call a second from r1,
to a third service, has a client span that comes 1.5 windows late. r2's link is cut, and stays cut. A rule asks one node about the present, once a window, on an exact schedule.

Right: `home` and `far` read as 10 a second, or have no value.
--control sends the third service's client spans on time. The link is cut all the same.
"""
from lib import *

W, G = 10, 4
with Cluster({"r1": 1, "r2": 1}, 1, W, G) as c:
    c.start()
    c.applied(time.time())
    def calls(n, callee, now):
        clients = [span("front", "call " + callee, now, 0.2, 3, attrs={"peer.service": callee}) for _ in range(n)]
        return clients, [span(callee, "serve", now - 0.05, 0.1, 2, x) for x in clients]
    def load():
        now, held = int(time.time()) + 0.5, []
        while True:
            now += 1
            time.sleep(max(now - time.time(), 0))
            home, far, third = calls(10, "home", now), calls(10, "far", now), calls(1, "third", now)
            held.append(third[0])
            c.send("r1", far[0] + (held.pop(0) if CONTROL or len(held) > 15 else []))
            c.send("r2", home[0] + home[1] + far[1] + third[1])
    thread(load)
    time.sleep(3 * W)
    wrong = []
    for run in range(9):
        c.at(3)
        now = round(time.time())
        for f, want in (("increase", 10 * W), ("rate", 10)):
            a = c.get("/api/v1/query", query=f'sum by (server) ({f}(traces_service_graph_request_total{{server=~"home|far"}}[{W}s]))', time=now)
            got = {s["metric"]["server"]: float(s["value"][1]) for s in a["data"]["result"]}
            say(f, got, [re.sub(r"\d{4}-\d\d-\d\dT", "", x)[:60] for x in a.get("warnings", []) if x.startswith("r2")])
            wrong += [f"{f} of {k} was {v:g} for {want}" for k, v in got.items() if abs(v - want) > want / 4]
        if run == 2:
            c.at(8)
            c.cut(c.groups["r2"], c.centers)
            say("r2's link is cut")
    verdict(wrong, "; ".join(wrong) or "steady calls read as steady, or had no value")
