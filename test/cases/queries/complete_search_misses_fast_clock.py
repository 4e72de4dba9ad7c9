#!/usr/bin/env python3
"""A search says `complete`, and a count in the rings says nothing, though both lack the spans of a sender whose clock is ahead.

A clock that is up to 10 minutes ahead is no bad clock, and its spans count at their ends. The rings' reach and gaps are times of
arrival, and both readers pass over any that lie before the range. Here the clock is 60 s ahead, and the edge that took its 20 spans
is then killed. With --wrap no node fails, and other traffic pushes the spans out of the ring.

Right: the spans are found, or the answers say that they may lack some.
--control gives the sender a true clock.
"""
from lib import *

W, AHEAD, WRAP = 10, 0 if CONTROL else 60, "--wrap" in sys.argv
with Cluster({"r1": 1 if WRAP else 3}, 1, W, 4) as c:
    edge = c.groups["r1"][-1]
    for n in c.groups["r1"]:
        n.set("sample_one_in", -1)
        WRAP and n.set("recall_bytes", "1MiB")
    c.start()
    time.sleep(2 * W)
    c.at(5)
    end = time.time() + AHEAD
    w = int(end) // W * W
    c.send("r1", [span("till", "pay", end, attrs={"order.id": f"ORD-{i}"}) for i in range(20)], edge)
    if WRAP:
        for _ in range(100):
            c.send("r1", [span("shop", "GET", time.time(), attrs={"request.id": os.urandom(40).hex()}) for _ in range(200)])
    else:
        time.sleep(1)
        edge.stop()
    c.applied(w + 2 * W) or give_up("the window did not come")
    time.sleep(max(0, w + W + 16 - time.time()))
    metric(c, '{ resource.service.name = "till" } | count_over_time()', w, w + W).values[()] == 20 or give_up("the sums lack the spans")
    found = c.get("search", service="till", **{"from": w, "to": w + W})
    tempo = traceql(c, '{ span.order.id = "ORD-7" }', start=w, end=w + W)
    count = metric(c, '{ resource.service.name = "till" && %s } | count_over_time()' % RING_ONLY, w, w + W)
    say("search:", len(found["traces"]), found["complete"], found["notes"], "\nTraceQL:", tempo, "\ncount:", count)
    silent = [name for name, is_silent in {
        "search": found["complete"] and len(found["traces"]) < 20, "TraceQL": tempo.code == 200 and not tempo.values,
        "the count": count.code == 200 and count.values[()] < 20 and "PARTIAL" not in count.said}.items() if is_silent]
    verdict(silent, f"answers that lack the 20 spans and pass for whole: {silent}")
