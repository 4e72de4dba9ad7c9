#!/usr/bin/env python3
"""After the center loses its etcd data, windows whose models had expired come back without their joined calls, and with no mark.

Each call's callee arrives a few windows after its caller. --control keeps the models (the default retention).
"""
from lib import *
s = Site(regions={"r1": 1}, window=3, grace=2)
if not CONTROL:
    s.set("center-1", "retain_models", "25s")
s.start(); s.ready()
front, back = Sender(s, service="front", start=False), Sender(s, service="back", start=False)
idle = Sender(s, service="other")
time.sleep(4); a = time.time(); callees = []
for _ in range(20):
    up = []
    for _ in range(10):
        root = span("root", ms=50)
        up.append(root); callees.append(span("serve", end=time.time() - .01, ms=20, trace=root["traceId"], parent=root["spanId"]))
    front.send(up); time.sleep(.2)
b = time.time(); time.sleep(9); back.send(callees); s.settle()
def look():
    e = s.get("edges?from=%d&to=%d" % (a - 1, b + 1))
    o = s.get("operations?from=%d&to=%d" % (a - 1, b + 1))
    got = sum(x["calls"] for x in e["edges"] if (x["caller"], x["callee"]) == ("front", "back"))
    say("front -> back: %d of 200 calls; gaps %s; incomplete %s; spans %s" % (got, e["gaps"], [x["reason"] for x in e["incomplete"]], {x["service"]: x["count"] for x in o["operations"] if x["service"] != "other"}))
    return got, e["gaps"] or e["incomplete"]
time.sleep(40)
if look()[0] != 200:
    harness("the calls were not joined at first")
s.stop("center-1"); shutil.rmtree(s.data("center-1") + "/coord/etcd"); s.start("center-1"); s.ready(); say("the center started without its etcd data")
s.settle(); time.sleep(15)
got, marked = look()
verdict(got != 200 and not marked, "%d of 200 calls after the recovery, marked: %s" % (got, bool(marked)))
