#!/usr/bin/env python3
"""A restored region loses spans that are on its disks, if the center's history is short and the link was cut before the copy.

This is core/short_history_loses_restored_spans with one more step: the link is cut for a minute
(the center is paused), and the region is copied just before it heals. The center keeps 70 s.
Every span that was acknowledged before the copy or after the restore must count, in each window that has not expired.
With --control the link is not cut. With --long the link is cut, and the center has its usual retention.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    center = c.centers[0]
    for key in () if "--long" in sys.argv else ("retain_sums", "retain_models"):
        center.set(key, "70s")
    c.start()
    edge, acknowledged, going = c.groups["r1"][0], [], True
    def load():
        while going:
            batch = [span(service, "op", time.time() + lead) for service, lead in (("shop", 0), ("fast-clock", 35), ("late", -15)) for _ in range(5)]
            if c.http.call(edge.ip, 4318, "/v1/traces", "ingest-r1", otlp(batch))[0] == 200:
                acknowledged.extend((s["service"], s["end"] // 10**10 * 10, time.time()) for s in batch)
            time.sleep(0.2)
    def link(*how): CONTROL or sh(*edge.enter, "ip", "route", *how, "blackhole", center.ip)
    thread(load)
    CUT = int(os.environ.get("CUT", 70))
    time.sleep(95 - CUT)
    c.at(0)
    link("add")
    time.sleep(CUT)
    c.at(3)
    copied = time.time()
    edge.signal(signal.SIGSTOP), edge.backup(), edge.signal(signal.SIGCONT)
    link("del")
    c.applied(copied // 10 * 10, 25) or give_up("the window was not applied")
    time.sleep(2)
    edge.stop()
    restored = time.time()
    edge.restore(), edge.start(), wait(edge.ready, 60) or give_up("the edge did not start")
    time.sleep(8)
    going = False
    c.applied(copied + 40) or give_up("the restored region did not deliver")
    say("copied at", clock(copied), "and restored at", clock(restored))
    kept, lacking = collections.Counter((service, w) for service, w, at in acknowledged if not copied < at < restored + 0.5), {}
    sent = collections.Counter((service, w) for service, w, at in acknowledged)
    for (service, w), n in kept.items():
        answer = c.get("operations", service=service, **{"from": w, "to": w + 10})
        got = sum(row["count"] for row in answer["operations"])
        if w > copied - 20 and not answer["gaps"] and not n <= got <= sent[service, w] + 10:
            lacking[service, clock(w)] = f"{got} of {n}", sorted({m["code"] for m in answer["incomplete"]})
    verdict(bool(lacking), f"windows that lack spans which the region had: {lacking}")
