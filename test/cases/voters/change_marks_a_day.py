#!/usr/bin/env python3
"""The documented change from three voters to one, with no fault: stop all, change every configuration, start them all.
The edges are started in turn, 10 s apart. Nothing is lost, and yet all earlier windows are marked for good.

--control starts them at once.
"""
from lib import *
s = Site(window=5, grace=2); e = s.edges()
for x in e: s.set(x, "stop_delay", "1ms")
s.start(); s.ready(); time.sleep(6)
load = Sender(s); time.sleep(15)
for x in reversed(e): s.stop(x); time.sleep(6)
for x in e: s.set(x, "voters", s.voters(e[:1]))
for x in e: s.start(x); time.sleep(0 if CONTROL else 10)
s.ready(); time.sleep(10); load.stop(); s.settle(); time.sleep(12)
wrong, text = audit(s, load)
verdict(wrong or any("may be lost" in r for w in s.windows() for r in w["incomplete"]), text)
