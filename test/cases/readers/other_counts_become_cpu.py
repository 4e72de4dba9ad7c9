#!/usr/bin/env python3
"""Counts of objects, bytes, cycles or nanoseconds are multiplied by 10 ms and added to a service's CPU time, with no flag.

Each service sends 1 s of true CPU under main;work, and one more profile under main;other. P62: time is exact. P67: profiles of memory and
goroutines are not stored. P234: the query's units decide whether a pprof's counts are time. Ignoring or refusing the second profile passes.
--control says the same in the forms that the edge recognises.
"""
from pprofs import *

one = lambda kind, unit, n: pprof([(["main", "other"], [n])], [(kind, unit)])
CASES = {  # service: suffix, body, query, the CPU time that it may add
    "objects": (".alloc_objects", one("alloc_objects" if CONTROL else "samples", "count", 5000), {"format": "pprof"}, 0),
    "bytes": (".inuse_space" if CONTROL else ".memory", b"main;other 1000000", {}, 0),
    "goroutines": (".goroutines" if CONTROL else ".goroutine", b"main;other 1000", {}, 0),
    "cycles": ("", one("cycles" if CONTROL else "cpu-cycles", "count", 3 * 10 ** 7), {"format": "pprof"}, 0),
    "nanoseconds": ("", one("samples", "nanoseconds" if CONTROL else "count", 3 * 10 ** 7), {"format": "pprof", "units": "nanoseconds"}, 3 * 10 ** 7),
}
with Cluster() as c:
    for service, (suffix, body, query, _) in CASES.items():
        assert ingest(c, service + ".cpu", b"main;work 100", until=int(time.time()))[0] == 200
        ingest(c, "%s%s{service_name=%s}" % (service, suffix, service), body, until=int(time.time()), **query)
    c.wait(time.time() + 10)
    got = {r["service"]: r["nanos"] for r in c.api("profiles")["profiles"] if r["type"] == "cpu"}
    verdict(["%s: %g s of CPU for %g" % (s, got.get(s, 0) / 1e9, 1 + case[3] / 1e9) for s, case in CASES.items() if got.get(s) not in (10 ** 9, 10 ** 9 + case[3])])
