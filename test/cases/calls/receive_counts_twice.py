#!/usr/bin/env python3
"""A service's first messages from a topic (in a day) count twice if their consumer spans end in a later window than their receive spans.

--control: both end in one window.
"""
from lib import *

with Cluster(window=4, grace=1) as c:
    start, topic = c.next_window(), {"messaging.system": "aws_sqs", "messaging.destination.name": "nightly"}
    first = [span("worker", "receive", CLIENT, start + 0.1, 0.05, attrs={**topic, "messaging.operation.type": "receive"}) for _ in range(100)]
    takes = 1 if CONTROL else 9
    later = [span("worker", "process", CONSUMER, start + 0.1 + takes, takes, r, attrs={**topic, "messaging.operation.type": "process"}) for r in first]
    c.send(first)
    time.sleep(takes)
    c.send(later)
    c.wait(start + 16)
    a = c.api("edges", from_=start, to=start + 16, service="worker", callers="true", peers="true")
    got = {e["caller"]: e["calls"] for e in a["edges"]}
    print(got, "incomplete", a["incomplete"])
verdict([] if got == {"nightly": 100} else ["100 messages, and edges has %s" % got])
