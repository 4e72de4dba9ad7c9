#!/usr/bin/env python3
"""Spans that a restored region acknowledges *after* its restore are lost, if the center's history is short. The release before counted them.

The center keeps 70 s. No clock is wrong: one service's spans come 20 s late.
The link is cut for 53 s. The region is copied, the link heals, and the region commits a window and is put back. It reaches the center
only after its first commits, which the center refuses. The link then drops again for about 12 s, while the region reads those segments again.
Every span that was acknowledged after the restore must count. With --control the center has its usual retention.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    center = c.centers[0]
    for key in () if CONTROL else ("retain_sums", "retain_models"):
        center.set(key, "70s")
    c.start()
    edge, acknowledged, going = c.groups["r1"][0], [], True
    def load():
        while going:
            batch = [span(service, "after" if restored else "before", time.time() - lag) for service, lag in (("shop", 0), ("late", 20), *[("fast-clock", -35)] * ("--fast" in sys.argv)) for _ in range(5)]
            if c.http.call(edge.ip, 4318, "/v1/traces", "ingest-r1", otlp(batch))[0] == 200:
                acknowledged.extend((s["service"], s["end"] // 10**10 * 10) for s in batch if s["op"] == "after")
            time.sleep(0.2)
    def link(how): sh(*edge.enter, "ip", "route", how, "blackhole", center.ip)
    def until(t): time.sleep(max(t - time.time(), 0))
    restored = False
    thread(load)
    time.sleep(95)
    c.at(0)
    link("add")
    time.sleep(50)
    c.at(3)
    copied = time.time()
    edge.signal(signal.SIGSTOP), edge.backup(), edge.signal(signal.SIGCONT)
    link("del")
    c.applied(copied // 10 * 10, 25) or give_up("the window was not applied")
    time.sleep(2)
    edge.stop()
    restored = True
    link("add"), edge.restore(), edge.start(), wait(edge.ready, 60) or give_up("the edge did not start")
    until(copied + 14), link("del")
    wait(lambda: re.search("given_up=[1-9]", open(edge.log).read()), 5) or say("the center refused no model")
    link("add"), until(copied + 22)
    going = False
    until(copied + 29), link("del")
    c.applied(copied + 25, 20) or give_up("the restored region did not deliver")
    time.sleep(2)
    say("copied at", clock(copied))
    wrong, compared = {}, 0
    for (service, w), n in collections.Counter(acknowledged).items():
        answer = c.get("operations", service=service, **{"from": w, "to": w + 10})
        got = sum(row["count"] for row in answer["operations"] if row["operation"] == "after")
        if w < copied + 10:
            answer["gaps"] and give_up(f"the window of {clock(w)} has {answer['gaps']}")
            compared += n
            if got < n:
                wrong[service, clock(w)] = f"{got} of {n}", sorted({m["code"] for m in answer["incomplete"]})
    verdict(bool(wrong), f"of {compared} spans that were acknowledged after the restore, these windows lack some: {wrong}")
