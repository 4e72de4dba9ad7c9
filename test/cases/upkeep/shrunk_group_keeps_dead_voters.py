#!/usr/bin/env python3
"""Lowering `replicas` from five to three stops two added voters without a drain, and leaves them on the list of voters.

The script runs `leave` on both, as the chart's hook does once it has found that its group shrinks. It then stops them
whatever the outcome, as the kubelet does, and deletes their volumes, as the guide says.

Right: the three pods that stay are the only voters. --control adds no voters.
"""
from lib import *

with Cluster({"r1": 5}, 1, 5, 2) as c:
    c.start()
    first, going = c.groups["r1"][0], c.groups["r1"][3:]
    voters = lambda: set(re.findall(r"r1-edge-\d", first.tool("voters", "list")))
    len(voters()) == 3 or give_up(f"the first voters are {voters()}")
    for n in [] if CONTROL else going:
        wait(lambda: say(first.tool("voters", "add", n.name)) or n.name in voters(), 60) or give_up(f"{n} did not become a voter")
    for n in going:
        say(n.tool("leave"))
        n.stop(15)
        n.wipe()
    left = wait(voters, 60) or give_up("the region does not answer")
    verdict(len(left) != 3, f"three pods remain, and the voters are {sorted(left)}")
