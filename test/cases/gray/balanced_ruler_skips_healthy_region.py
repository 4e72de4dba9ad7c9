#!/usr/bin/env python3
"""A ruler with a delay, as vmalert is, never sees a healthy region's failed calls from the first windows of another region's link cut.

Region r1 has one failed call a second, each from a caller with a name of its own, and both ends in r1. The link of r2 is cut for
5 windows, so r1's calls wait until it is overdue. The ruler asks once a window, half a window away from any delivery, with `step`, about a
window's end, through a balancer that takes the center nodes in turn. No request fails, and no center node has a fault.

Right: every failed call is in some run.
--control leaves the cut out.
--one-node asks one node only, every three quarters of a window (45 s at the default settings).
--sticky asks one node only, once a window. That passes.
"""
from lib import *

W, G = 10, 6
every = 7.5 if "--one-node" in sys.argv else W
with Cluster({"r1": 1, "r2": 1}, 3, W, G) as c:
    c.start()
    c.applied(time.time())
    sent, seen, going, failed = {}, set(), True, []
    def load():
        while going:
            now = time.time()
            client = span(f"caller-{len(sent)}", "call", now, 0.2, 3, attrs={"peer.service": "callee"})
            c.send("r1", [client, span("callee", "serve", now - 0.05, 0.1, 2, client, True)])
            sent[client["service"]] = now
            for here, there in (("r1", "r2"), ("r2", "r1")):
                client = span("front", "call", now, 0.2, 3, attrs={"peer.service": "far"})
                c.send(here, [client]), c.send(there, [span("far", "serve", now - 0.05, 0.1, 2, client)])
            time.sleep(1)
    def ruler():
        asked, turn = time.time() // 30 * 30, 0
        while going:
            asked, turn = asked + every, turn + 1
            if (pause := asked + W + 2 - time.time()) < 0:
                continue
            time.sleep(pause)
            node = c.centers[0 if {"--one-node", "--sticky"} & set(sys.argv) else turn % 3]
            a = c.get("/api/v1/query", node, query=f'increase(traces_service_graph_request_failed_total{{server="callee"}}[{W}s]) > 0', time=asked, step="300s")
            if not a:
                return failed.append(asked)
            seen.update(s["metric"]["client"] for s in a["data"]["result"])
            say(node, "about", clock(asked), len(a["data"]["result"]), "failed calls;", *[re.sub(r"\d{4}-\d\d-\d\dT", "", x) for x in a.get("infos", []) if x.startswith("r1")])
    thread(load), thread(ruler)
    time.sleep(4 * W)
    c.at(3)
    pairs = [] if CONTROL else c.cut(c.groups["r2"], c.centers)
    CONTROL or say("r2's link is cut")
    time.sleep(5 * W)
    c.heal(pairs)
    CONTROL or say("healed")
    time.sleep(W)
    end = time.time()
    time.sleep(4 * W)
    going = False
    failed and give_up("a run of the rule failed")
    due = {name: t for name, t in sent.items() if t < end}
    missed = sorted(t for name, t in due.items() if name not in seen)
    verdict(missed, f"{len(missed)} of r1's {len(due)} failed calls were in no run" + (f": those from {clock(missed[0])} to {clock(missed[-1])}" if missed else ""))
