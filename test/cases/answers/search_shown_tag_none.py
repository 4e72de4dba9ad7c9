#!/usr/bin/env python3
"""G6 still shows for some tags: Jaeger's search says 200 with no trace and no warning, though all 60 spans have the tag.

--control: tags of the same spans that models keep, or warn of.
"""
from lib import *

with Cluster() as c:
    c.wait(c.next_window())
    w = c.next_window()
    lost = lambda: dict(trace="%032x" % random.getrandbits(128), id="ab" * 8)
    c.send([span("api", "GET /", SERVER, w + 1, 0.1, lost(), state="vendor=abc", scope={"name": "lib", "version": "1", "attributes": attributes({"team": "x"})}) for _ in range(60)])
    c.wait(w + 10)
    problems = []
    for tags in [{"otel.scope.name": "lib"}, {"otel.scope.version": "1"}] if CONTROL else [{"tracefold.fragment": "true"}, {"team": "x"}, {"w3c.tracestate": "vendor=abc"}]:
        status, a, warnings = c.search(w, w + 4.99, service="api", tags={**tags, "tracefold.synthetic": "true"})
        if not a["data"] and not warnings: problems.append("%s: %d, no trace, no warning" % (tags, status))
    print("a regenerated span's tags:", [t["key"] for t in c.search(w, w + 4.99, service="api", tags={"tracefold.synthetic": "true"})[1]["data"][0]["spans"][0]["tags"]])
verdict(problems)
