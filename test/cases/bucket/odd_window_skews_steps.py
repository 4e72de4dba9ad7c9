#!/usr/bin/env python3
"""With a window that does not divide ten minutes, such as 90 s, the steps of history have other spans than ended in them, and no answer says so.

Traffic is steady, at one span a second. A step takes whole windows by their start, but is shown as exactly ten minutes.
Right: "Counts and errors stay exact at every step", so each has 600, or a note.
--control has windows of 120 s.
"""
from lib import *

with Cluster({"r1": 1}, 1, 120 if CONTROL else option("--window", 90), 2, memory="1GiB") as c:
    start = aged(c, lambda t: [span("shop", "buy", t + k + 0.5) for k in range(7200)], "retain_by_ten_minutes")
    steps, wrong = range(start + 600, start + 6600, 600), []
    for t in steps:
        answer = c.get("operations", **{"from": t, "to": t + 600})
        if (got := sum(r["count"] for r in answer["operations"])) != 600 and not answer.get("notes"):
            wrong.append(got)
    rates = c.get("/api/v1/query_range", query="sum(rate(traces_span_metrics_calls_total[10m]))", start=steps[1], end=steps[-1], step=600)
    say("PromQL's rates:", [v for _, v in rates["data"]["result"][0]["values"]], rates.get("infos"))
    verdict(wrong, f"{len(steps)} steps had 600 spans each; with no note, `operations` gives {wrong}")
