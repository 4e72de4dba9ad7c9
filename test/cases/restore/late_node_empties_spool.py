#!/usr/bin/env python3
"""A region deletes its spool unsent, if a node returns with a copy of the last model that the center has (L31).

Edge 4 dies with a spooled model, which the center then gets. The center goes down, and the region loses its etcd data. It starts anew and
spools some windows. Edge 4 returns, and its model is spooled again, behind those. The center names that model as its last,
so the shipper takes all windows before it for delivered.

Right: the spooled spans count once.
--control brings edge 4 back after the center.
"""
from lib import *

site = Site(1, {"r1": 4}, window=15, grace=2)
voters, late = site.edges()[:3], site.edges()[3]
for n, zone in zip(site.edges(), "aabc"):  # so edge 4 has a copy of every file
    site.set(n, "zone", zone)
site.start()
site.ready()
site.settle()
site.procs["center-1"].send_signal(signal.SIGSTOP)
post(site, voters[0], otlp("before", [span()]))
until("the commit", lambda: site.metrics(late).get("tracefold_spool_bytes"))
site.stop(late, sig=signal.SIGKILL)
site.procs["center-1"].send_signal(signal.SIGCONT)
until("the delivery", lambda: count(site, "before"))
time.sleep(8)  # the other edges delete their copies
site.stop("center-1", *voters, sig=signal.SIGKILL)
for n in voters:
    shutil.rmtree(os.path.join(site.data(n), "coord/etcd"))
site.start(*voters)
site.ready(*voters)
spooled = Sender(site, service="spooled")
time.sleep(site.window + 5)
spooled.stop()
for n in ("center-1", late) if CONTROL else (late, "center-1"):
    site.start(n)
    site.ready(n)
    time.sleep(site.window + 15 if n == late else 0)
site.settle()
say("taken over:", [l for n in site.edges() for l in site.log(n).splitlines() if "spooled models again" in l], "marks:", marks(site))
got, want = count(site, "spooled"), len(spooled.acked)
verdict(got != want or count(site, "before") != 1, "%d of %d spooled spans count" % (got, want))
