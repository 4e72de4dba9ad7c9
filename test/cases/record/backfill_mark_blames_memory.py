#!/usr/bin/env python3
"""P35: when backfill is paced, the window's mark gives a false cause, "a node was short of memory or disk".

One idle edge with 2 GiB of memory and an empty disk gets 260,000 spans of 100 operations, from 2,600 past windows, and then ten more late ones.
Those get a 503 that names the backfill. --control sends 26,000, so nothing is refused or marked. Exit 1 if a mark blames memory or disk.
"""
from lib import *

W = 30
with Cluster({"r1": 1}, 1, W, 4, ["--memory-bytes", "2GiB"]) as c:
    c.start()
    now, answers = time.time(), collections.Counter()
    spans = [span("depot", f"op{i % 100}", now - 1200 - i // 100 * W) for i in range(26_000 if CONTROL else 260_000)]
    bodies = [otlp(spans[i:i + 26_000]) for i in range(0, len(spans), 26_000)] + [otlp([span("van", "op", now - 1200) for _ in range(10)])]
    c.at(1)
    for body in bodies:
        code, text, _ = c.http.call(c.groups["r1"][0].ip, 4318, "/v1/traces", "ingest-r1", body, timeout=30)
        answers[code, text[:130]] += 1
    c.applied(time.time()) or sys.exit(2)
    marks = [m for w in c.get("windows")["windows"] for m in w["incomplete"]]
    say(dict(answers), marks)
    all(code == 200 or b"minutes late" in text for code, text in answers) or sys.exit(2)
    sys.exit(any("memory or disk" in m for m in marks))
