#!/usr/bin/env python3
"""After a short cut of r2's link, a rule that runs exactly once a window never sees a whole window of healthy r1's failed calls.

It needs a queue between the regions whose consumer lags by over two windows and three graces (180 s by default).
--control: the consumer lags by 2 s. --no-cut: it lags, and nothing is cut. --default: windows of 60 s (9 minutes). Otherwise 3 to 5 minutes.
"""
from lib import *

W, G = (60, 20) if "--default" in sys.argv else (16, 10)
LAG = 2 if CONTROL else 2 * W + 3 * G + 5
RULE = f'increase(traces_service_graph_request_failed_total{{server="pay"}}[{W}s]) > 0'
sent, runs, going = {}, {}, True


def traffic():
    queue, M = [], {"messaging.system": "kafka", "messaging.destination.name": "jobs"}
    while going:
        now = time.time()
        w = int(now) // W * W
        client = span(f"shop-{w}", "call pay", now, 0.002, 3, attrs={"peer.service": "pay"})  # both ends are in r1, and on time
        one, two = [client, span("pay", "charge", now, 0.001, 2, client, True)], []
        queue.append(span("orders", "send jobs", now, kind=4, attrs=M))
        one.append(queue[-1])
        while queue[0]["end"] / 1e9 < now - LAG:
            two.append(span("worker", "process jobs", now, kind=5, parent=queue.pop(0), attrs=M))
        c.send("r1", one)
        two and c.send("r2", two)
        sent[w] = sent.get(w, 0) + 1
        time.sleep(0.5)


def rules():
    """Each half second of the window is the phase of one rule."""
    while going:
        tick = int(time.time() * 2) + 1
        time.sleep(max(0, tick / 2 - time.time()))
        j = c.get("/api/v1/query", query=RULE)
        if j.get("status") == "success" and time.time() - tick / 2 < 0.5:
            runs[tick] = {s["metric"]["client"] for s in j["data"]["result"]}, [i for i in j.get("infos", []) if i.startswith("r1")]


with Cluster({"r1": 1, "r2": 1}, 1, W, G) as c:
    c.start()
    [threading.Thread(target=f, daemon=True).start() for f in (traffic, rules)]
    time.sleep(2 * W + 3 * G)
    for attempt in range(1 if W == 60 else 2):
        S = int(time.time()) // W * W + W
        time.sleep(S + W + G - 2 - time.time())
        cut = [] if "--no-cut" in sys.argv else c.cut(c.groups["r2"], c.centers)
        time.sleep(W + 6)
        c.heal(cut)
        time.sleep(2 * W + G)
        failed = sum(e["failed"] for e in c.get("edges", service=f"shop-{S}")["edges"])
        ticks = range(2 * S, int(time.time() * 2) - 2)
        phases = [ts for ts in (ticks[p::2 * W] for p in range(2 * W)) if all(t in runs for t in ts)]
        blind = [ts for ts in phases if not any(f"shop-{S}" in runs[t][0] for t in ts)]
        say(f"window {clock(S)}: {sent[S]} failed calls sent, {failed} in edges; {len(blind)} of {len(phases)} rules never saw them")
        if blind:
            for t in blind[len(blind) // 2]:
                print("  run at", clock(t / 2), *runs[t][1])
            sys.exit(f"WRONG: {len(blind)} rules that each ran every {W} s, and were always answered, saw none of r1's {failed} failed calls of {clock(S)}")
    going = False
print("every rule saw the failed calls")
