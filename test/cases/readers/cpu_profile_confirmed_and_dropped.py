#!/usr/bin/env python3
"""CPU profiles get 200 and are never counted (P62: every acknowledged CPU or wall profile counts once).

Each is 0.3 s of CPU, and says that it is of time. To store it, or to refuse it with a 4xx, would both be right.
--control sends the same time in the plainest form.
"""
from pprofs import *

CASES = {  # service: name, body, query
    "nanos": ("nanos.cpu", b"main;work 30", {"units": "samples"}) if CONTROL else ("nanos.cpu", b"main;work 300000000", {"units": "nanoseconds"}),
    "capital": ("capital.cpu", b"main;work 30", {"units": "samples" if CONTROL else "Samples"}),
    "tracking": ("tracking%slive{service_name=tracking}" % "-."[not CONTROL], b"main;work 30", {"units": "samples", "sampleRate": 100, "spyName": "pyspy"}),
    "events": ("events.cpu", pprof([(["main", "work"], [30])], [("samples" if CONTROL else "events", "count")], ("cpu", "nanoseconds"), 10 ** 7), {"format": "pprof", "units": "samples"}),
}
with Cluster() as c:
    answers = {service: ingest(c, name, body, until=int(time.time()), **query) for service, (name, body, query) in CASES.items()}
    c.wait(time.time() + 10)
    got = {r["service"]: r["nanos"] for r in c.api("profiles")["profiles"]}
    verdict(["%s %s got %s, and the center has %d ns of 300000000" % (CASES[s][0], CASES[s][2], a, got.get(s, 0))
             for s, a in answers.items() if (a[0] == 200 or CONTROL) and got.get(s) != 3 * 10 ** 8])
