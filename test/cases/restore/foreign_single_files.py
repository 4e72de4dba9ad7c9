#!/usr/bin/env python3
"""Another installation's spans count, with no mark, if its files are copied into stamped folders (B19+).

An edge gets the other's segments, and the center gets the other's stored files and loses its etcd data. No stamp is copied.

Right: no foreign span counts, and the center recovers its own windows.
--control copies nothing.
"""
from lib import *

other = Site(1, {"r1": 1}, name="other", net=1)
other.start()
other.ready()
post(other, "r1-edge-1", otlp("stored", [span() for _ in range(300)]))
other.settle()
other.settle()  # a later window shows that the first was confirmed
post(other, "r1-edge-1", otlp("unread", [span() for _ in range(500)]))
other.stop(sig=signal.SIGKILL)

site = Site(1, {"r1": 1})
site.start()
site.ready()
own = Sender(site)
site.settle()
own.stop()
site.settle()
site.stop()
for node, folder in [] if CONTROL else [("r1-edge-1", "segments"), ("center-1", "store")]:
    shutil.copytree(os.path.join(other.data(node), folder), os.path.join(site.data(node), folder), dirs_exist_ok=True, ignore=shutil.ignore_patterns("installation-*"))
shutil.rmtree(os.path.join(site.data("center-1"), "coord"))
site.start()
site.ready()
site.settle()
until("", lambda: count(site, "unread"), 30, fatal=False)
got = count(site, "stored"), count(site, "unread"), count(site, "shop")
verdict(got != (0, 0, len(own.acked)), "%d foreign spans count from stored files and %d from segments, and %d own spans of %d" % (*got, len(own.acked)))
