#!/usr/bin/env python3
"""The profile of a version that was folded into (other) is empty, with no warning (P230: such an answer says so, and never reads as zero).

40 versions of a service each send a profile in one window. Each version's pprof must have its time, or a warning.
--control sends 32.
"""
from pprofs import *

N = 32 if CONTROL else 40
with Cluster(window=10) as c:
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t, silent = c.next_window(), []
    for i in range(N):
        assert ingest(c, "shop{version=pr-%02d}" % i, b"main;work 10", until=t + 1)[0] == 200
    c.wait(time.time() + 1)
    for i in range(N):
        status, body, headers = c.raw("/tracefold/v1/profile", service="shop", version="pr-%02d" % i, from_=t, to=t + 10)
        if status == 200 and not read(body)[1] and not headers.get_all("Tracefold-Warning"): silent.append(i)
    verdict(["%d of %d versions have an empty profile and no warning" % (len(silent), N)] * bool(silent))
