#!/usr/bin/env python3
"""Under a gateway whose trees are counted flat, cut calls and requests served are wrong with no flag or mark.

100 of the gateway's 10,000 requests also reach four small services:
  orders has two server spans for a request, and the inner comes a window late;
  stock publishes a message that mailer consumes a window later;
  proxy's server span is the parent of auth's, which comes a window late;
  cart calls price through an internal span (not cut; the count doubles, under `coarsened`, and is only printed).
--control has a link of 20 Mbit/s, so nothing is flat.
"""
from lib import *

TRACES, FEW, TOPIC = 10000, 100, {"messaging.destination.name": "jobs"}


def trace(end, i):
    root = span("gateway", "POST /graphql", SERVER, end, 400 * MS)
    tree, late = [root], []
    for _ in range(12):
        p = random.choice(tree)
        tree.append(span("gateway", "resolve " + random.choice("abcdefghijklmnopqrst"), INTERNAL, p.end - MS, (p.end - p.start) // 2, p))

    def served_by(service):
        tree.append(span("gateway", "call " + service, CLIENT, end - MS, 300 * MS, root))
        tree.append(span(service, "HTTP POST", SERVER, end - 2 * MS, 290 * MS, tree[-1]))
        return tree[-1]

    if i < FEW:
        late.append(span("orders", "Place", SERVER, end - 3 * MS, 280 * MS, served_by("orders")))
        late.append(span("auth", "check", SERVER, end - 6 * MS, 30 * MS, served_by("proxy")))
        tree.append(span("stock", "publish", PRODUCER, end - 4 * MS, 5 * MS, served_by("stock"), attrs=TOPIC))
        late.append(span("mailer", "process", CONSUMER, end + 20 * S, 5 * MS, tree[-1], attrs=TOPIC))
        tree.append(span("cart", "GET", CLIENT, end - 4 * MS, 50 * MS, served_by("cart"), attrs={"peer.service": "price"}))
        tree.append(span("cart", "attempt", INTERNAL, end - 5 * MS, 40 * MS, tree[-1]))
        tree.append(span("price", "GET", SERVER, end - 6 * MS, 30 * MS, tree[-1]))
    return tree, late


with Cluster(window=20, grace=6, memory="1GiB", flags=["--link=" + ("20mbit" if CONTROL else "64kbit")]) as c:
    start = c.next_window()
    traces = [trace((start + 1) * S + random.randrange(S), i) for i in range(TRACES)]
    assert c.send([s for t, _ in traces for s in t])
    time.sleep(start + 30 - time.time())
    assert c.send([s for _, t in traces for s in t])
    assert c.wait(start + 40), "the windows were not delivered"
    time.sleep(2)
    first, second, problems = dict(from_=start, to=start + 20), dict(from_=start + 20, to=start + 40), []
    print("flagged:", c.api("windows", **first)["windows"][0].get("coarsened_services"))

    def hold(what, rows, field, answer):
        got, marked = sum(r[field] for r in rows), answer["incomplete"] or answer["gaps"] or any(r.get("coarsened") for r in rows)
        print("%s: %d of %d, %s" % (what, got, FEW, "flagged" if marked else "no flag"))
        if got != FEW and not marked: problems.append("%s: %d and not %d, with no flag" % (what, got, FEW))

    a = c.api("operations", service="orders", kind="served", **first)
    hold("requests that orders served", a["operations"], "count", a)
    for caller, callee, when in ("stock", "mailer", second), ("proxy", "auth", first), ("cart", "price", first):
        a = c.api("edges", service=caller, **when)
        hold("calls from %s to %s" % (caller, callee), [e for e in a["edges"] if e["callee"] == callee], "calls", a)
    verdict(problems)
