"""A service has two listeners on a topic. One has a process span. The other has a receive span, and under it a process span of another system and name.
The second listener's 20 requests, which all fail, count nowhere: the receive span is taken for an empty poll, and the span under it for a task.

--control: the inner span states the same system.
"""
from lib import *
def topic(op, name, system): return {"messaging.system": system, "messaging.destination.name": name, "messaging.operation": op}
with Cluster(window=3, grace=1) as c:
    t, spans = c.next_window(), []
    for _ in range(20):
        r, q = (span("mail", "orders receive", CONSUMER, t + .1, .1, attrs=topic("receive", "orders", "kafka")) for _ in "rq")
        spans += [q, span("mail", "orders process", CONSUMER, t + .09, .05, q, attrs=topic("process", "orders", "kafka")),
                  r, span("mail", "tasks process", CONSUMER, t + .09, .05, r, True, topic("process", "tasks", "kafka" if CONTROL else "celery"))]
    c.send(spans)
    c.wait(t + 9)
    a, e = c.api("operations", kind="served"), c.api("edges", peers="true")
print([(r["caller"], r["callee"], r["calls"], r["failed"]) for r in e["edges"]], e["incomplete"])
got = [sum(r[k] for r in a["operations"]) for k in ("count", "errors")]
verdict(["%d requests with %d failed, for 40; marks: %s" % (*got, a["incomplete"])] * (got[0] != 40))
