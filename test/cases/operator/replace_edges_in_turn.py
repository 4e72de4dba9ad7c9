#!/usr/bin/env python3
"""A region's three edges are killed and replaced one at a time, as docs/operating.md says: before the next machine, every node is ready and
`status` has no line about copies. Neither looks at segments, which hold the acknowledged spans of the open windows.

--control also waits until those windows are delivered. WINDOW and PAUSE (extra seconds between machines) are in the environment.
"""
from lib import *
W = int(os.environ.get("WINDOW", 60))
s = Site(window=W, grace=W // 3)
s.start(); s.ready(); time.sleep(3)
time.sleep(W - time.time() % W + 0.5)
load = Sender(s); time.sleep(4)
segments = lambda n: sum(os.path.getsize(os.path.join(d, f)) for d, _, fs in os.walk(s.data(n) + "/segments") for f in fs) >> 10
def status(n):
    return s.run("status", "--edge", "http://" + s.http(n))
for n in s.edges():
    s.stop(n, sig=signal.SIGKILL); shutil.rmtree(s.data(n)); s.start(n); s.ready()
    until("a status with no line about copies", lambda: all((p := status(e)).returncode == 0 and "copies" not in p.stdout for e in s.edges()), 200)
    say(n, "is replaced: all are ready, and no status has a line about copies; kB of segments:", [segments(e) for e in s.edges()])
    time.sleep(float(os.environ.get("PAUSE", 0)))
    if CONTROL: s.settle(seconds=200)
load.stop(); s.settle(seconds=200); time.sleep(5)
wrong, text = audit(s, load)
verdict(wrong, text)
