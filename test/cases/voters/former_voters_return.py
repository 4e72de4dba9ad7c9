#!/usr/bin/env python3
"""Two of three voters die. The operator changes the voters to 1, 4, 5 as documented, and forgets the dead ones.
Then their machines come back, with their old directories and node.yaml. They must stay out.

By default the group is a region. --center does it to the center, which goes from three nodes to the one that is left.
--control: the two never come back.
"""
from lib import *
center = "--center" in sys.argv
s = Site(centers=3 if center else 1, regions={"r1": 1 if center else 5}, window=5, grace=2)
g = s.centers() if center else s.edges()
dead, rest = g[1:3], g[:1] + g[3:]
s.start(); s.ready(); time.sleep(6)
load = Sender(s); time.sleep(10)
s.stop(*dead, sig=signal.SIGKILL); time.sleep(6)
s.stop(*rest)
for x in rest: s.set(x, "voters", s.voters(rest))
s.start(*rest)
if not s.ready(*rest, seconds=15, fatal=False):
    say("stop-waiting:", s.run("stop-waiting", "--config", s.config(rest[0])).stdout); s.ready(*rest)
time.sleep(6)
for x in dead: say("forget", x, s.run("forget", x, "--config", s.config(rest[0])).stdout.strip())
time.sleep(12)
back, began = [], time.time()
if not CONTROL:
    s.start(*dead); s.ready(*dead, seconds=35, fatal=False)
    back = [x for x in dead if s.log(x).count("Joined the group") > 1]
    say("forgotten nodes that joined a group:", back)
if center and back:  # a plain restart of the one true node
    s.stop(rest[0]); time.sleep(20); s.start(rest[0]); s.ready(rest[0])
time.sleep(25); load.stop(); s.settle(seconds=40, fatal=False); time.sleep(5)
for x in g:
    if center: say(x, re.sub(r"\s+", " ", request(s.http(x), "/tracefold/v1/regions")[1].decode())[:200])
wrong, text = audit(s, load)
wrong = [w for w, _ in wrong if unix(w["end"]) > began]
say("wrong windows since then:", len(wrong), "of which applied and unmarked:", sum(w["state"] == "applied" and not w["incomplete"] for w in wrong))
verdict(wrong or back, text)
