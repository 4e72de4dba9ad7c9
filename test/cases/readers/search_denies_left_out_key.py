#!/usr/bin/env python3
"""A resource or a span has 1,100 attributes, or a resource has 54 kB of keys. A search for the last attribute must find it, or say that it cannot know.

--control has a tenth of those attributes.
"""
from lib import *

def many(n, length): return {**{("k%d" % i).ljust(length, "k"): "v" for i in range(n // 10 if CONTROL else n)}, "z" * 70: "last"}

with Cluster() as c:
    t, denied = c.next_window(), []
    sent = {"resource": {"resource": many(1100, 1)}, "span": {"attrs": many(1100, 1)}, "keys": {"resource": many(900, 60)}}
    c.send([span(service, "GET /", SERVER, t + 1, .1, **more) for service, more in sent.items() for _ in range(20)])
    c.wait(t + 15)
    for service in sent:
        status, answer, warnings = c.search(t, t + 5, {"z" * 70: "last", "tracefold.synthetic": "true"}, service=service)
        if status == 200 and not answer["data"] and not warnings:
            denied.append("the search of %s is an empty 200 with no warning" % service)
    verdict(denied)
