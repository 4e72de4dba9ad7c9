#!/usr/bin/env python3
"""W1206. In a region that only counts, server spans that a seal parts from the server spans above them count as requests of their own.
`operations` flags that. The timeline, and PromQL with tracefold_nested="", give the same wrong numbers with no mark or warning.

--control leaves out the flood. The center's join then finds the nesting, and the timeline says `nested-later`.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    c.groups["r1"][0].set("shard_rate", "40kB")
    c.start()
    flood = Flood(c, "r1", 50)
    time.sleep(15)
    if not CONTROL:
        flood.rate = 1700  # more than it can keep whole, and less than it can count
        wait(lambda: flood.whole_share() < 0.6, 150) or give_up("the region never only counted")
    now = time.time()
    outer = [span("shop", "outer", now, 0.2) for _ in range(100)]
    c.send("r1", [span("shop", "inner", now, 0.1, 2, s, error=True) for s in outer])
    time.sleep(22)
    sent = c.send("r1", outer)
    time.sleep(5)
    flood.rate = 50
    c.applied(sent + 20) or give_up("the windows did not come")
    time.sleep(3)
    end = int(now) // 10 * 10 + 10
    ask = dict(service="shop", kind="served", **{"from": end - 10, "to": end})
    say("operations:", [(o["operation"], o["count"], o.get("coarsened")) for o in c.get("operations", **ask)["operations"]])
    J = c.get("timeline", **ask)
    count, errors = (sum(o[k] for o in J["timeline"]) for k in ("count", "errors"))
    marks = {m["code"] for m in J["incomplete"]} - {"pushed-back", "late-spans-refused"}  # which tell of too few spans
    J = c.get("/api/v1/query", query='sum(increase(traces_span_metrics_calls_total{service_name="shop",tracefold_nested=""}[10s]))', time=end)
    calls, said = float(J["data"]["result"][0]["value"][1]), [w for w in J.get("warnings", []) if not re.search("pushed back|late spans", w)]
    verdict(count != 100 and not marks or calls != 100 and not said,
            f"for 100 requests with no error, the timeline has {count} with {errors} errors and the marks {sorted(marks)}; PromQL has {calls:.0f} and the warnings {said}")
