#!/usr/bin/env python3
"""A machine that is replaced as the manual says never joins, once the group's first voters have been retired.

A region of three grows to seven by `init`. Edges 4 to 6 take the votes, and 1 to 3 are drained and forgotten. Edge 7's machine is then replaced,
"with the old one's directory from `init`". Its file lists only edges 1 to 3: `peers` has only the nodes that were there before, and a later `init` adds none.

Right: it joins, as three running voters are in `init`'s directory.
--control leaves edge 3 running as an ordinary node.
"""
from lib import *

site = Site(1, {"r1": 3})
site.start()
site.ready()
sender = Sender(site)
site.init(1, {"r1": 7})
edges = site.edges()
last = edges[6]
site.start(*edges[3:])
site.ready()
for old, new in zip(edges[:3], edges[3:]):
    tool(site, last, "voters", "add", new)
    tool(site, last, "voters", "remove", old)
for old in edges[:2 if CONTROL else 3]:
    until("leave to go", lambda: "may go" in tool(site, last, "drain", old) or time.sleep(2))
    site.stop(old, sig=signal.SIGINT)
    tool(site, last, "forget", old)
say("init again:", site.init(1, {"r1": 7}).strip())
site.stop(last, sig=signal.SIGKILL)
wipe(site, [last])
site.start(last)
joined = site.ready(last, seconds=90, fatal=False)
say("marks:", marks(site))
verdict(not joined, "the new machine's /readyz: %s %s" % request(site.http(last), "/readyz"))
