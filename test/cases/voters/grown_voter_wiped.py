#!/usr/bin/env python3
"""A region grows from one edge to three while it runs, so the first edge keeps its node.yaml with one voter.
That edge then loses its data disk, and starts again. It opens a second region of the same name.

--center does it to the center. --control gives it the node.yaml that `init` rewrote.
"""
from lib import *
center = "--center" in sys.argv
s = Site(regions={"r1": 1}, window=5, grace=2)
first = "center-1" if center else "r1-edge-1"
s.start(); s.ready(); time.sleep(6)
load = Sender(s)
on_host = open(s.config(first)).read()
say(s.init(3 if center else 1, {"r1": 1 if center else 3}))
if not CONTROL: open(s.config(first), "w").write(on_host)
s.start(*(s.centers() if center else s.edges())[1:]); s.ready(); time.sleep(10); s.ready()
if center: s.stop("r1-edge-1"); s.start("r1-edge-1"); s.ready()
time.sleep(10)
s.stop(first, sig=signal.SIGKILL); shutil.rmtree(s.data(first)); time.sleep(8)
s.start(first); s.ready(seconds=30, fatal=False); time.sleep(35)
load.stop(); s.settle(seconds=40, fatal=False); time.sleep(5)
say(s.run("status", "--center", "http://" + s.http("center-1")).stdout)
wrong, text = audit(s, load)
say("applied, short and unmarked:", sum(w["state"] == "applied" and not w["incomplete"] for w, _ in wrong))
verdict(wrong or " 0 spans before" not in text, text)
