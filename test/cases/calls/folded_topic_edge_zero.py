#!/usr/bin/env python3
"""When a service gives up its dimensions, its edge from a topic, and its failed calls to a named peer, read as none with no mark.

worker consumes 20 messages of `orders` and makes 20 calls to a host, which all fail. It also has 20,000 other names, on a slow link.
--control: there are no other names.
"""
from lib import *

with Cluster(window=5, grace=2, flags=["--link=64kbit"]) as c:
    start = c.floor(time.time()) + 5
    spans = [span("worker", "process", CONSUMER, start + 0.01, 0.02, error=True, attrs={"messaging.destination.name": "orders"}) for _ in range(20)]
    spans += [span("worker", "POST", CLIENT, start + 0.01, 0.02, error=True, attrs={"server.address": "api.bank.example"}) for _ in range(20)]
    spans += [span("worker", "job " + "".join(random.choices("ghijklmnopqrstuvwxyz", k=12)), INTERNAL, start + 0.01, random.uniform(0.01, 1))
              for _ in range(0 if CONTROL else 20000)]
    time.sleep(max(start + 1 - time.time(), 0))
    c.send(spans)
    c.wait(start + 10)
    when, problems = dict(from_=start, to=start + 5), []
    print(c.api("windows", **when)["windows"][0].get("coarsened_services"))
    a = c.api("edges", service="worker", callers="true", peers="true", **when)
    print("edges:", [(e["caller"], e["failed"], e.get("coarsened")) for e in a["edges"]], a["incomplete"])
    if not a["edges"] and not a["incomplete"]: problems.append("edges has no call from the topic, and no mark")
    for match in 'client="orders",server="worker"', 'client="worker",server="api.bank.example"':
        p = c.prom("sum(increase(traces_service_graph_request_failed_total{%s}[5s]))" % match, time=start + 5)
        got = [r["value"][1] for r in p["data"]["result"]]
        print(match, got, p.get("warnings"))
        if got != ["20"] and not p.get("warnings"): problems.append("PromQL has %s for 20 failed calls with %s, and no warning" % (got, match))
verdict(problems)
