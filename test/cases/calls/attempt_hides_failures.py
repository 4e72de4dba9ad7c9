#!/usr/bin/env python3
"""If an internal span lies between a client span and the callee's, failed calls to that callee show as 0.

In the first window, 100 calls time out at the caller (the client span and its attempt fail) while stock finishes them.
In the second, stock is down, and 100 calls fail. The address is stock.internal. --control: there is no span in between.
"""
from lib import *

with Cluster(window=4, grace=1) as c:
    problems = []
    for down in False, True:
        start = c.next_window()
        now, spans = start + 0.9, []
        for _ in range(100):
            root = span("front", "GET /", SERVER, now, 0.8)
            above = span("front", "GET", CLIENT, now - 0.01, 0.7, root, True, {"server.address": "stock.internal"})
            spans += [root, above]
            if not CONTROL:
                above = span("front", "attempt", INTERNAL, now - 0.02, 0.68, above, True)
                spans.append(above)
            if not down: spans.append(span("stock", "GET /item", SERVER, now + 0.2, 0.85, above))
        c.send(spans)
        c.wait(start + 8)
        a = c.api("edges", from_=start, to=start + 4, service="front", peers="true")
        got = {e["callee"]: (e["calls"], e["failed"]) for e in a["edges"]}
        print("down" if down else "timeouts", got, "incomplete", a["incomplete"])
        if got.get("stock") != (100, 100): problems.append("100 calls to stock failed (%s), and its edge has %s" % ("down" if down else "timeouts", got.get("stock")))
verdict(problems)
