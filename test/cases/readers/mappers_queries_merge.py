"""A mapper's span is above a driver's three queries: "SELECT users", "SELECT orders" and "SELECT items". They state db.operation.name and
db.collection.name, but no text, as when that is off for privacy. The second fails. They count as one call that did not fail, with no mark.

--control: they have their texts.
"""
from lib import *
DB = {"db.system.name": "postgresql", "db.namespace": "shop", "server.address": "pg"}
with Cluster(window=3, grace=1) as c:
    t, spans = c.next_window(), []
    for _ in range(20):
        m = span("shop", "User.findAll", CLIENT, t + .1, .1, attrs=DB, scope={"name": "mapper"})
        spans += [m] + [span("shop", "SELECT " + n, CLIENT, t + .03 * (i + 1), .02, m, i == 1, scope={"name": "driver"},
                             attrs={**DB, "db.operation.name": "SELECT", "db.collection.name": n, **({"db.query.text": "SELECT * FROM " + n} if CONTROL else {})})
                        for i, n in enumerate(("users", "orders", "items"))]
    c.send(spans)
    c.wait(t + 9)
    a = c.api("edges", peers="true")
got = [sum(r[k] for r in a["edges"]) for k in ("calls", "failed")]
verdict(["%d calls with %d failed, for 60 with 20; marks: %s" % (*got, a["incomplete"])] * (got != [60, 20]))
