#!/usr/bin/env python3
"""A TraceQL metric counts no span for an attribute that was sent, if the span's kind gets no such dimension.

The sums answer every query of a dimension's key. But a consumer's `messaging.operation.type=process`, an internal span's
`db.system.name` and a producer's `peer.service` are in no dimension. The answers are empty or short, with no status and no warning.
A search finds all the spans, and so does the same count with one more condition that sends it to the rings.

Right: the count is that of the spans which have the attribute, or the answer is refused or `PARTIAL`.
--control sends the attributes on kinds that get the dimension.
"""
from lib import *

W = 10
kafka = {"messaging.system": "kafka", "messaging.destination.name": "orders"}
CASES = [  # the kind, the key, its value, and other attributes
    (3 if CONTROL else 5, "messaging.operation.type", "process", kafka),
    (3 if CONTROL else 1, "db.system.name", "postgresql", {}),
    (4, "peer.service", "kafka-main", {} if CONTROL else kafka),
]
with Cluster({"r1": 1}, 1, W, 4) as c:
    c.start()
    time.sleep(W)
    c.at(2)
    now = time.time()
    w = int(now) // W * W
    c.send("r1", [span("shop", "work", now, kind=kind, attrs={key: value, **more}) for kind, key, value, more in CASES for _ in range(20)])
    c.applied(w + 3 * W) or give_up("the window did not come")
    time.sleep(max(0, w + W + 16 - time.time()))
    wrong = []
    for _, key, value, _ in CASES:
        condition = f'span.{key} = "{value}"'
        len(traceql(c, "{ %s }" % condition, start=w, end=w + W).values) == 20 or give_up("the search did not find the spans")
        sums, rings = (metric(c, "{ %s%s } | count_over_time()" % (condition, more), w, w + W, W) for more in ("", " && " + RING_ONLY))
        say(condition, "counts", sums.values[()], repr(sums.said), "and of root spans", rings.values[()])
        if sums.code == 200 and sums.values[()] != 20 and "PARTIAL" not in sums.said:
            wrong.append(f"{key}: {sums.values[()]} of 20")
    verdict(wrong, f"counts that are short and say nothing: {wrong}")
