"""Edges are removed as the manual says, and acknowledged spans are lost: `drain` moves no segment, and partitions move only at a commit.

A region of three edges, with windows of 5 minutes (the manual allows 10), moves to three new machines early in a window:
`init`, `voters`, `drain`, three minutes, a stop, `forget`. Nothing is slow, there are 2,000 spans, every node is ready,
and `status` has no line about copies. The spans that were not yet sealed are gone. A `forget` that refuses is a right outcome.

With --control the window is 60 s. It takes six to ten minutes.
"""
from lib import *

n = 3
site = Site(1, {"r1": n}, window=60 if CONTROL else 300, grace=20)
site.start()
site.ready()
old = site.edges()
until("the time after a commit", lambda: 25 < time.time() % site.window < 80, 330)
sender = Sender(site, start=False)
for _ in range(20):
    sender.send([span() for _ in range(100)])
sent = time.time()
site.init(1, {"r1": n + 3})
new = site.edges()[n:]
site.start(*new)
site.ready()

def command(*args):
    p = site.run(*args, "--config", site.config(new[0]), timeout=900)
    say("tracefold %s: exit status %d %s" % (" ".join(args), p.returncode, p.stdout.strip().replace("\n", " ")))
    return p.returncode == 0

for e in new:
    until("a new voter", lambda: command("voters", "add", e) or time.sleep(1), 90)
for e in old:
    until("an old voter to go", lambda: command("voters", "remove", e) or time.sleep(1), 90)
for e in old:
    if not command("drain", e):
        verdict(False, "`drain` did not claim success")
time.sleep(180)
status = site.run("status", "--edge", "http://" + site.http(new[0])).stdout
say(status)
if "copies" in status or not all(map(site.is_ready, new)):
    verdict(False, "the operator is told to wait")
site.stop(*old)
for e in old:
    if not until("forget", lambda: command("forget", e) or time.sleep(3), 15, fatal=False):
        verdict(False, "`forget` refuses a node that has the only copies")
    del site.hosts[e]
until("the window and the next", lambda: site.next() > sent + 60, 500)
wrong, text = audit(site, sender)
verdict(bool(wrong), text)
