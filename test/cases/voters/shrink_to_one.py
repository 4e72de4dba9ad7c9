#!/usr/bin/env python3
"""A region goes from three edges to one, with default windows. The edges are stopped one after another while senders
go on, and the first to stop is kept, so its log is the oldest. It is started alone.

Its file lists only itself, which changes nothing: it must wait, and name the others. They are then started, removed
from the voters, drained, and stopped in turn. Every count must be exact, and no window may say that data is lost.

--control keeps the edge that was stopped last.
"""
from lib import *
s = Site(window=60, grace=20); e = s.edges()
s.start(); s.ready()
load, late = Sender(s), Sender(s, service="late", start=False)
time.sleep(25)
until("a quiet time", lambda: s.next() and 23 < time.time() % 60 < 25, 200)
for x in e:
    say("stopping", x); s.stop(x)
    if x == e[0]:
        late.send([span(end=s.next() - 1) for _ in range(100)])  # for the last window that is applied
load.stop()
kept = e[2] if CONTROL else e[0]
others = [x for x in e if x != kept]
for x in e: s.set(x, "voters", s.voters([kept]))
s.start(kept)
if s.ready(kept, seconds=20, fatal=False): verdict(True, "one voter of three serves alone")
why = request(s.http(kept), "/readyz")[1].decode()
if not all(x in why for x in others): verdict(True, "it does not say whom it waits for: " + why)
for x in others: s.start(x); time.sleep(10)
s.ready()
removal = s.run("voters", "remove", *others, "--config", s.config(kept))
if removal.returncode: verdict(True, removal.stdout)
for x in others: say("drain", x, s.run("drain", x, "--config", s.config(kept)).returncode)
time.sleep(180)
for x in others:
    s.stop(x); time.sleep(5)
    del s.hosts[x]; say("forget", x, s.run("forget", x, "--config", s.config(kept)).returncode)
    time.sleep(30)
s.settle(seconds=200)
wrong, text = audit(s, load)
verdict(wrong + audit(s, late)[0] or any("lost" in r for w in s.windows() for r in w["incomplete"]), text)
