#!/usr/bin/env python3
"""A workflow that loops regenerates in pieces, with no mark, when one of its services is one model late.

A job pages through a list: worker (consumer, client) -> api (server) -> planner (server, producer) -> the next page's worker, and so on.
api passes on its context but has no client span. planner's spans arrive one window late. Every span arrives, and there is no fault.
P49: 99% of cut trees are joined, "even if the caller sent no client span". P12: late spans do not break trees. P51: only a span whose parent
no model has is a fragment.

--control sends planner's spans on time. --async makes the late spans api's own: an internal span, started by the request, that queues the next page.
"""
import collections
from lib import *

TRACES, PAGES = 300, 10
LATE, KIND = ("api", INTERNAL) if "--async" in sys.argv else ("planner", SERVER)
with Cluster(window=5, grace=1) as c:
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t, prompt, late = c.next_window(), [], []
    for _ in range(TRACES):
        parent, at = None, t + .5 + random.random()
        for _ in range(PAGES):
            d = random.lognormvariate(-3, .3)
            at += d + .005
            job = span("worker", "process page", CONSUMER, at, d, parent)
            call = span("worker", "GET", CLIENT, at - .05 * d, .9 * d, job)
            page = span("api", "GET /page", SERVER, at - .1 * d, .8 * d, call)
            plan = span(LATE, "plan next", KIND, at - .2 * d, .5 * d, page)
            parent = span(LATE, "send", PRODUCER, at - .3 * d, .1 * d, plan)
            prompt, late = prompt + [job, call, page], late + [plan, parent]
    time.sleep(max(t + 2.5 - time.time(), 0))
    c.send(prompt + late * CONTROL)
    c.wait(t + 5, "operations")
    c.send(late * (not CONTROL))
    end = c.floor(time.time()) + 15
    c.wait(end)
    spans = c.export(from_=t, to=end)
    marks = [c.raw("/tracefold/v1/export", from_=t, to=end)[2].get_all("Tracefold-Warning"), c.api("edges", from_=t, to=end)["incomplete"],
             [w for w in c.api("windows", from_=t, to=end)["windows"] if w["coarsened"] or w["incomplete"]], [s for s in spans if "tracefold.coarsened" in s["attrs"]]]
    sizes = collections.Counter(collections.Counter(s["traceId"] for s in spans).values())
    print(len(spans), "spans of", 5 * PAGES * TRACES, "; traces by size:", dict(sorted(sizes.items())), "; fragments:", sum("tracefold.fragment" in s["attrs"] for s in spans), "; marks:", marks)
    whole = sizes[5 * PAGES]
    verdict(["%d of %d traces are whole, and nothing is marked" % (whole, TRACES)] * (whole < .99 * TRACES and not any(marks)))
