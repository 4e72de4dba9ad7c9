#!/usr/bin/env python3
"""A span of connection set-up that is a client span and names the host doubles a call, and hides its failure.

The spans are those of Go's otelhttp with otelhttptrace: http.getconn is a client span with server.address=host:port.
front calls stock 100 times with success, and an outside host 100 times, which all time out. Nothing is cut or late.
--control: http.getconn has no server.address.
"""
from lib import *

with Cluster(window=4, grace=1) as c:
    start = c.next_window()
    now, spans = start + 0.9, []
    for _ in range(100):
        for host, fails in ("stock", False), ("api.bank.example", True):
            root = span("front", "GET /", SERVER, now, 0.8)
            call = span("front", "HTTP GET", CLIENT, now - 0.01, 0.7, root, fails, {"server.address": host, "server.port": 8080})
            spans += [root, call, span("front", "http.getconn", CLIENT, now - 0.7, 0.001, call, attrs={} if CONTROL else {"server.address": host + ":8080"}),
                      span("front", "http.send", CLIENT, now - 0.69, 0.001, call)]
            if not fails: spans.append(span("stock", "GET /item", SERVER, now - 0.05, 0.6, call))
    c.send(spans)
    c.wait(start + 8)
    a = c.api("edges", from_=start, to=start + 4, service="front", peers="true")
    got = {e["callee"]: (e["calls"], e["failed"]) for e in a["edges"]}
    print("calls and failed:", got, "incomplete", a["incomplete"], "coarsened", any(e.get("coarsened") for e in a["edges"]))
    print("client p50:", {e["callee"]: e["caller_regions"]["r1"].get("client", e)["p50_ns"] for e in a["edges"]})
want = {"stock": (100, 0), "api.bank.example": (100, 100)}
verdict(["%s has %s calls and failures, want %s" % (k, got.get(k), v) for k, v in want.items() if got.get(k) != v])
