#!/usr/bin/env python3
"""A window that an earlier release stored keeps that release's wrong calls after an upgrade, with no mark.

100 calls to bank fail, each after fetching a token. Release 732badbd left those out of the graph.
It needs $TRACEFOLD_732BADBD. With --control this build stores the window.
"""
import lib
from lib import *

if not CONTROL:
    lib.BIN = os.environ["TRACEFOLD_732BADBD"]
with Cluster("--regions", 1, "--edges", 1, "--centers", 1, "--window", "2s", "--grace", "1s") as c:
    center, now = c.named("center")[0], time.time()
    calls = [span("shop", "pay", now, 0.1, CLIENT, error=True, attrs={"http.request.method": "POST", "server.address": "bank"}) for _ in range(100)]
    c.send("r1", calls + [span("shop", "GET", now - 0.09, 0.005, CLIENT, call, attrs={"http.request.method": "GET", "server.address": "auth"}) for call in calls])
    c.delivered(time.time())
    c.kill(center, signal.SIGTERM)
    c.nodes[center]["command"][0] = BIN
    c.start(center)
    c.ready()
    a = c.get("edges", peers="true", **{"from": int(now), "to": int(now) + 1})
    failed = sum(e["failed"] for e in a["edges"])
    verdict(failed != 100 and not a["incomplete"], "%d of 100 failed calls show, with the marks %s" % (failed, a["incomplete"]))
