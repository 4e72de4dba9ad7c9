#!/usr/bin/env python3
"""P244, P103: no rule ever sees failed calls that are joined while their callee's region is overdue.

`shop` in r2 calls `pay` in r1. r2's link is cut, and 150 calls time out: the client spans fail, and the server spans do not. Then r1's link is cut too.
r2's heals first, and r1's after it. A rule asks for `increase(traces_service_graph_request_failed_total[one window]) > 0` twice a second throughout.
Right: some run sees failures, under any labels. `edges` has all 150 in the end.

--one-cut cuts only r1's link, and the callers' spans are four windows late, as from a Collector's queue.
--defaults uses windows of 60 s and a grace of 20 s, and takes up to 20 minutes.
--control heals r1's link before the callers' spans reach the center. Exit 1 if the bug shows.
"""
from lib import *

W, G = (60, 20) if "--defaults" in sys.argv else (10, 4)
ONE = "--one-cut" in sys.argv
with Cluster({"r1": 1, "r2": 1}, 1, W, G) as c:
    c.start()
    runs, held = [], []
    def rule():
        while True:
            code, body, _ = c.ask("/api/v1/query", query=f"increase(traces_service_graph_request_failed_total[{W}s]) > 0")
            runs.append((time.time(), code, json.loads(body)["data"]["result"] if code == 200 else []))
            time.sleep(0.5)
    def calls(n, fail):
        clients = [span("shop", "call", time.time(), 0.5, 3, error=fail, attrs={"peer.service": "pay"}) for _ in range(n)]
        c.send("r1", [span("pay", "serve", time.time(), 0.4, 2, p) for p in clients])
        held.extend(clients) if fail and ONE else c.send("r2", clients)
    def steady():
        while True:
            calls(5, False), time.sleep(1)
    def link(region): return c.cut(c.groups[region], c.centers)
    def settle(*regions): c.applied(time.time(), 300, regions) or sys.exit(2)
    threading.Thread(target=steady, daemon=True).start()
    settle()
    threading.Thread(target=rule, daemon=True).start()
    cut2 = [] if ONE else link("r2")
    c.at(1)
    began = int(time.time())
    calls(150, True)
    settle("r1")
    cut1 = link("r1")
    time.sleep(2 * W + 3 * G)
    def callers(): c.heal(cut2), held and c.send("r2", held), settle("r2")
    def callees(): c.heal(cut1), settle("r1")
    for step in (callees, callers) if CONTROL else (callers, callees):
        step(), time.sleep(1.5 * W + 5)
    a = c.get("edges", **{"from": began, "to": began + 1})
    saw = [r for r in runs if r[2]]
    say("edges:", [(e["caller"], e["callee"], e["calls"], e["failed"]) for e in a["edges"]], a["incomplete"])
    say(len(runs), "runs,", sum(r[1] != 200 for r in runs), "unanswered, at most %.1f s apart;" % max(y[0] - x[0] for x, y in zip(runs, runs[1:])), len(saw), "saw failures", saw[:1])
    sum(e["failed"] for e in a["edges"]) == 150 or sys.exit(2)
    sys.exit(not saw)
