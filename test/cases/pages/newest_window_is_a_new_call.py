#!/usr/bin/env python3
"""With no fault, Callees now and then has an extra row for a steady call into another region, marked as new.

"front" in r1 calls "stock" in r2, 40 times in each window. Its page is read again and again, for the newest six windows against the first six.
Right: Callees has one row, with no change.
Got: while the newest window is applied and its calls are not yet joined, a second row with "0/s -> ...".

--control reads the page only once the calls of its range are joined.
"""
from lib import *
import threading


def make(i, end):
    spans = {"r1": [], "r2": []}
    for top in requests("front", end, 40, 20):
        call = span("front", "GET", CLIENT, end - .002, .01, top, attrs={"server.address": "stock", "http.request.method": "GET"})
        spans["r1"] += [top, call]
        spans["r2"].append(span("stock", "GET /", SERVER, end - .003, .008, call))
    return spans


with Cluster(regions=2) as c:
    c.begin()
    sender = threading.Thread(target=c.play, args=(0, 30, make), daemon=True)
    sender.start()
    c.wait(c.at(12))
    looks, wrong = 0, []
    while (to := c.floor(time.time())) <= c.at(30):
        if not sender.is_alive() and to < c.at(29): give_up("the sender stopped")
        if CONTROL: c.wait(to)
        rows = c.ui("breakdown", service="front", by="callee", from_=to - 6 * c.window, to=to, base_from=c.at(0), base_to=c.at(6))["rows"]
        looks += 1
        wrong += ["%s is new: 0/s -> %.3g/s" % (r["name"], r["rate"]) for r in rows if shift(r, "rate") and not r["before"]["count"]]
        time.sleep(0.05)

print("%d of %d looks had a new row" % (len(wrong), looks))
verdict(wrong[:1])
