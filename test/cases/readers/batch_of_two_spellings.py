"""An SDK's receive span states a queue's URL and "aws_sqs". A framework's five process spans under it state its name and "aws.sqs". One of the five fails.
They count as one request that did not fail, with no mark. The truth is 100 requests with 20 failures.

--control: both spell the system alike.
"""
from lib import *
def topic(op, name, system): return {"messaging.system": system, "messaging.destination.name": name, "messaging.operation": op}
with Cluster(window=3, grace=1) as c:
    t, spans = c.next_window(), []
    for _ in range(20):
        r = span("mail", "q receive", CONSUMER, t + .1, .1, attrs=topic("receive", "https://sqs/1/q", "aws_sqs"))
        spans += [r] + [span("mail", "q process", CONSUMER, t + .02 + j * .015, .01, r, j == 2, topic("process", "q", "aws_sqs" if CONTROL else "aws.sqs")) for j in range(5)]
    c.send(spans)
    c.wait(t + 9)
    a = c.api("operations", kind="served")
got = [sum(r[k] for r in a["operations"]) for k in ("count", "errors")]
verdict(["%d requests with %d failed, for 100 with 20; marks: %s" % (*got, a["incomplete"])] * (got != [100, 20]))
