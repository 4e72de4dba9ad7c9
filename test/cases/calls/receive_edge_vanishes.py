#!/usr/bin/env python3
"""One consumer span in staging in r2 takes the topic's edge from production in r1, whose worker has only receive spans.

--control: staging sends nothing.
"""
from lib import *

with Cluster(window=4, grace=1, regions=2) as c:
    topic, counts = {"messaging.system": "aws_sqs", "messaging.destination.name": "orders"}, []
    for n in range(2):
        start = c.next_window()
        c.send([span("worker", "receive", CLIENT, start + 0.1, 0.05, error=i < 30, attrs={**topic, "messaging.operation.type": "receive"},
                     resource={"deployment.environment.name": "production"}) for i in range(100)])
        c.wait(start + 4)
        a = c.api("edges", from_=start, to=start + 4, region="r1", service="worker", callers="true", peers="true")
        counts.append({e["caller"]: (e["calls"], e["failed"]) for e in a["edges"]})
        print(counts[-1], "incomplete", a["incomplete"])
        if not CONTROL and n == 0:
            c.send([span("worker", "process", CONSUMER, time.time(), 0.05, attrs=topic, resource={"deployment.environment.name": "staging"})], "r2")
            c.wait(c.floor(time.time()) + 8)
verdict(["production received 100 and 30 failed; edges has %s" % n for n in counts if n != {"orders": (100, 30)}])
