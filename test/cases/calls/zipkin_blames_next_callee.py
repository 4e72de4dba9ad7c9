#!/usr/bin/env python3
"""With shared span ids, a service that crashes with unsent spans has its failed calls taken from it, or put on the service behind it.

front calls stock at stock.internal, and stock calls db-api. Window 1 is healthy. In window 2 stock crashes, so of one
request only front's and db-api's spans are sent. In window 3 stock is down, and 100 calls fail. --control: no request loses spans.
"""
from lib import *


def request(now):
    root = span("front", "GET /", SERVER, now, 0.8)
    call = span("front", "GET", CLIENT, now - 0.01, 0.7, root, attrs={"server.address": "stock.internal"})
    stock = dict(span("stock", "GET /item", SERVER, now - 0.02, 0.6, call), id=call["id"], parent=call["parent"])
    onward = span("stock", "GET", CLIENT, now - 0.03, 0.5, stock, attrs={"server.address": "db-api.internal"})
    return [root, call, stock, onward, dict(span("db-api", "GET /row", SERVER, now - 0.04, 0.4, onward), id=onward["id"], parent=onward["parent"])]


with Cluster(window=4, grace=1) as c:
    for n in range(3):
        start = c.next_window()
        now = start + 0.9
        if n == 0: c.send([s for _ in range(100) for s in request(now)])
        if n == 1: c.send([s for s in request(now) if CONTROL or s["service"] != "stock"])
        if n == 2: c.send([dict(s, error=True) for _ in range(100) for s in request(now)[:2]])
        c.wait(start + 4)
        a = c.api("edges", from_=start, to=start + 4, service="front", peers="true")
        got = {e["callee"]: (e["calls"], e["failed"]) for e in a["edges"]}
        print(got, "incomplete", a["incomplete"])
verdict([] if got == {"stock": (100, 100)} else ["100 calls to stock failed, and edges has %s" % got])
