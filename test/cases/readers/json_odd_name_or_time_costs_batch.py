#!/usr/bin/env python3
"""In JSON, one span with an odd name or time makes the edge refuse its whole batch for good (400), so the SDK drops the other 511.

The odd values are what the Node SDK's default exporter (exporter-trace-otlp-http) writes for the calls named below. All but the array get through
with its protobuf and gRPC exporters. P76: one odd value does not cost its batch. P77: a start in the wrong unit still counts.
--control sends ordinary values.
"""
from lib import *

NOW = time.time_ns()
CASES = {
    "span.addEvent(err)": {"events": [{"name": "boom" if CONTROL else {}, "timeUnixNano": str(NOW)}]},
    "tracer.startSpan(404)": {"name": "404" if CONTROL else 404},
    "tracer.startSpan(['/a', '/b'])": {"name": "/a,/b" if CONTROL else ["/a", "/b"]},
    "startTime in microseconds": {"startTimeUnixNano": str(NOW * (1 if CONTROL else 1000))},
    "an event's time in microseconds": {"events": [{"name": "e", "timeUnixNano": str(NOW * (1 if CONTROL else 1000))}]},
}
with Cluster() as c:
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    answers = {}
    for name, odd in CASES.items():
        body = json.loads(otlp([span(name, "op", SERVER, time.time(), .1) for _ in range(512)]))
        body["resourceSpans"][0]["scopeSpans"][0]["spans"][7].update(odd)
        answers[name] = http(c.edge() + "/v1/traces", json.dumps(body).encode(), {"Content-Type": "application/json"})[:2]
    c.wait(time.time() + 10)
    count = lambda name: sum(r["count"] for r in c.api("operations", service=name)["operations"])
    verdict(["%s: %d of 512 spans count; %s" % (name, count(name), a) for name, a in answers.items() if count(name) != 512])
