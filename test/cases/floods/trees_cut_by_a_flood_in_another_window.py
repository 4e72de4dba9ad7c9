#!/usr/bin/env python3
"""W1202. A producer's trace is kept whole, and its consumer runs 25 s or more later, when its region only counts traces. The export and the
search of the producer's window then give traces without their consumers, with no mark.

--control leaves out the flood.
"""
from lib import *

TOPIC = {"messaging.system": "kafka", "messaging.destination.name": "jobs"}
with Cluster({"r1": 1, "r2": 1}, 1, 10, 6) as c:
    c.groups["r1"][0].set("shard_rate", "40kB")
    c.start()
    flood = Flood(c, "r1", 50)
    def produce():
        c.at(3)
        now = time.time()
        roots = [span("shop", "checkout", now, 0.1) for _ in range(60)]
        sends = [span("shop", "send", now - 0.01, 0.01, 4, r, attrs=TOPIC) for r in roots]
        c.send("r2", roots + sends)
        return int(now) // 10 * 10, sends
    def consume(sends): return c.send("r1", [span("worker", "process", time.time(), 0.01, 5, s, attrs=TOPIC) for s in sends])
    time.sleep(10)
    window, sends = produce()
    time.sleep(25)
    if not CONTROL:
        flood.rate = 4000
        wait(lambda: flood.skipped() > 5, 150) or give_up("the region never only counted")
    consumed = consume(sends)
    time.sleep(8)
    flood.rate = 50
    c.applied(consumed + 20) or give_up("the windows did not come")
    time.sleep(5)
    code, body, warnings = c.ask("/api/traces", service="shop", start=window * 10**6, end=(window + 10) * 10**6 - 1, limit=100, tags='{"tracefold.synthetic":"true"}')
    found = json.loads(body)["data"]
    cut = sum(len(t["spans"]) < 3 for t in found)
    said = {w for w in warnings + [w for t in found for w in t.get("warnings") or []] + [w for t in found for s in t["spans"] for w in s.get("warnings") or []] if "regenerated from" not in w}
    say("search:", len(found), "traces,", cut, "without their consumer; warnings", said)
    _, body, exported = c.ask("/tracefold/v1/export", service="shop", **{"from": window, "to": window + 10})
    say("export warns", exported, "; coarsened spans:", body.count(b"tracefold.coarsened"))
    counted = sum(o["count"] for o in c.get("operations", service="worker")["operations"])
    len(found) == 60 and counted == 60 or give_up(f"{len(found)} traces, {counted} consumer spans")
    verdict(cut and not (said and exported), f"{cut} of 60 regenerated traces lack their consumer; the search warns {sorted(said)}, the export {exported}")
