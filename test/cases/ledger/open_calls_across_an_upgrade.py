#!/usr/bin/env python3
"""After an upgrade from release 2416ff7, a call counts twice if its client lacks its parent and its server comes later.

That release stores 100 such clients of front in r1. The center is upgraded, and their servers then come to r2.
It needs $TRACEFOLD_2416FF7. With --control the clients come with their parents.
"""
import lib
from lib import *

lib.BIN = os.environ["TRACEFOLD_2416FF7"]
W, N = 3, 100
with Cluster("--regions", 2, "--edges", 1, "--centers", 1, "--window", "%ds" % W, "--grace", "1s") as c:
    center = c.named("center")[0]
    c.send("r2", [span("back", "warm up", time.time())])
    c.delivered(time.time())
    now = time.time()
    roots = [span("front", "GET /", now, 0.1) for _ in range(N)]
    calls = [span("front", "call", now, 0.05, CLIENT, root, attrs={"peer.service": "back"}) for root in roots]
    c.send("r1", calls + roots * CONTROL)
    c.delivered(time.time() + W)
    c.kill(center, signal.SIGTERM)
    c.nodes[center]["command"][0] = BIN
    c.start(center)
    c.ready()
    c.send("r2", [span("back", "serve", now, 0.02, SERVER, call) for call in calls])
    c.delivered(time.time() + 3 * W)
    for _ in range(60):
        a = c.get("edges", peers="true", **{"from": int(now) - W, "to": int(now) + W})
        if all(e["caller"] == "front" for e in a["edges"]):
            break
        time.sleep(1)
    got = sum(e["calls"] for e in a["edges"])
    verdict(got != N, "%d calls shown of %d made" % (got, N))
