#!/usr/bin/env python3
"""Edges 2 and 3 crash, and edge 1 a few seconds later. Edges 2 and 3 start again and carry on. The operator then makes
edge 1 the only voter as documented, and starts the edges in turn, 10 s apart. Edge 1 takes its old log for the last.

--control starts them at once.
"""
from lib import *
s = Site(window=10, grace=5); e = s.edges()
for x in e: s.set(x, "stop_delay", "1ms")
s.start(); s.ready(); time.sleep(6)
load = Sender(s); time.sleep(10)
s.stop(*e[1:], sig=9); time.sleep(8); s.stop(e[0], sig=9)
s.start(*e[1:]); time.sleep(35); load.stop(); s.stop(*e[1:])
for x in e: s.set(x, "voters", s.voters(e[:1]))
for x in e: s.start(x); time.sleep(0 if CONTROL else 10)
s.ready(); s.settle(); time.sleep(22)
verdict(*audit(s, load))
