#!/usr/bin/env python3
"""Answers about history that is kept in long steps cover other times than were asked for, and lack the note `widened`.

100 spans end at 10 past an hour, and 1000 at 50 past the next. That time is now kept in steps of an hour. The range is the hour from 5 past the first.
Plain: PromQL's instant `increase(...[1h])` at its end. It gives the 1000 spans from 45 minutes later, and none of the 100.
--traceql: TraceQL's count_over_time().  --compare: compare/spans and compare/values.

Right: the answer is 100, or has the note.
--control asks about the whole first hour, or with --compare about whole days, since values may be kept by day.
"""
from lib import *

with Cluster({"r1": 1}, 1, 60, 2, memory="1GiB") as c:
    start = aged(c, lambda t: [span("shop", "buy", t + (630 if k < 100 else 6630), attrs={"color": "red"}) for k in range(1100)])
    a = start + (0 if CONTROL else 300)
    b, want = a + 3600, 100
    if CONTROL and "--compare" in sys.argv:
        a, b, want = start // 86400 * 86400, start // 86400 * 86400 + 2 * 86400, 1100
    if "--traceql" in sys.argv:
        asks = [("/tempo/api/metrics/query", dict(q="{} | count_over_time()", start=a, end=b), lambda o: sum(s["value"] for s in o["series"]))]
    elif "--compare" in sys.argv:
        q = {"service": "shop", "from": a, "to": b, "base_from": start + 7200, "base_to": start + 10800}
        asks = [("/tracefold/v1/compare/" + route, {**q, **more}, lambda o: sum(r["count"] for r in o["rows"])) for route, more in (("spans", {"by": "operation"}), ("values", {"key": "color"}))]
    else:
        asks = [("/api/v1/query", dict(query="sum(increase(traces_span_metrics_calls_total[1h]))", time=b), lambda o: sum(float(r["value"][1]) for r in o["data"]["result"]))]
    say("`operations` has", counted(c, **{"from": a, "to": b}), "and the notes", [n["code"] for n in c.get("operations", **{"from": a, "to": b}).get("notes", [])])
    silent = []
    for path, q, total in asks:
        code, body, warnings = c.ask(path, **q)
        code == 200 or give_up(body)
        say(path, body.decode()[:900], warnings)
        if (got := total(json.loads(body))) != want and "widened" not in f"{body}{warnings}":
            silent.append(f"{path} gives {got:g}")
    verdict(silent, f"the range has {want} spans; with no note, {' and '.join(silent)}" if silent else "the answers are exact, or have the note")
