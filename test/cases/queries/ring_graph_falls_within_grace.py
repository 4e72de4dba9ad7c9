#!/usr/bin/env python3
"""A graph from the rings falls to zero at its end, with no mark, if spans take over 15 s to arrive but come within `grace`.

A service sends 10 spans a second, each 30 s after its end, as behind a tail sampler. `grace` is 60 s, so no span is late for its
window, and the sums are right. The rings leave out only the last 15 s, and draw the 15 s before them as zero traffic.

Right: the steps whose spans are still arriving have no point, or the answer is `PARTIAL`.
--control sends each span after 5 s.
"""
from lib import *

W, DELAY = 10, 5 if CONTROL else 30
with Cluster({"r1": 1}, 1, W, 60) as c:
    c.start()
    first = int(time.time()) + 1
    for second in range(first, first + 130):
        time.sleep(max(0, second + 1 + DELAY - time.time()))
        c.send("r1", [span("shop", "GET", second + k / 10 + 0.05) for k in range(10)])
    end = (int(time.time()) - 15) // 5 * 5
    code, body, _ = c.ask("/tempo/api/metrics/query_range", q="{ " + RING_ONLY + " } | rate()", start=end - 60, end=end, step=5)
    code == 200 or give_up(body)
    answer = json.loads(body)
    rates = [p["value"] for p in answer["series"][0]["samples"]]
    say(rates, answer.get("status"), answer.get("message"))
    verdict(min(rates) < 9 and answer.get("status") != "PARTIAL", f"steady traffic of 10 spans a second is drawn as {rates[-5:]}, with the status {answer.get('status')}")
