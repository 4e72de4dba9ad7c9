#!/usr/bin/env python3
"""A search of real traces gets `where` backwards for an added dimension that intake makes, such as otel.scope.name.

The span has the scope "lib", and `operations` finds it by that. real/traces says none, and returns it for "has no scope".
It also answers a key that is no dimension with an empty 200. P237: every API obeys a filter or refuses it. P88: such a key is a 400.
--control uses an ordinary attribute, and no mistyped key.
"""
from lib import *

KEY = "library" if CONTROL else "otel.scope.name"
with Cluster(flags=["--dimension=" + KEY]) as c:
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t = c.next_window()
    s = span("shop", "op", SERVER, t, .1, attrs={"library": "lib"}, scope={"name": "lib"})
    c.send([s])
    c.wait(t + 10)
    c.api("real/traces/" + s["trace"])  # a recall stores it
    found = lambda **q: len(c.api("real/traces", service="shop", **q)["traces"])
    for _ in range(50):
        if not found(): time.sleep(.2)
    assert found() == 1 and c.api("operations", service="shop", where=KEY + "=lib")["operations"]
    verdict(["where=%s=lib finds no trace" % KEY] * (found(where=KEY + "=lib") != 1) + ["where=%s= finds the trace" % KEY] * found(where=KEY + "=") +
            ["a key that is no dimension is not refused"] * (not CONTROL and c.raw("/tracefold/v1/real/traces", where="libary=lib")[0] != 400))
