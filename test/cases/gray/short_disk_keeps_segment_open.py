#!/usr/bin/env python3
"""Another program leaves one edge of three 400 MiB free, which is half of its reserve. The other two take the data, and then one of them dies. It takes 2 minutes.

Right: the open segments, of under 1 MiB, get their second copy on the short disk, and every acknowledged span is counted.
--control leaves 550 MiB free, with which that edge takes no data either.
"""
from lib import *

with Cluster({"r1": 3}, 1, 10, 4, ["--disk-bytes", "8GiB"]) as c:
    edges = c.groups["r1"]
    for n in edges:
        os.makedirs(n.data, exist_ok=True)
        sh("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", n.data)
    c.start()
    dead = wait(lambda: c.leader("r1"), 30)
    short, sound = [n for n in edges if n is not dead]
    sh("mount", "-o", f"remount,size={shutil.disk_usage(short.data).used + ((550 if CONTROL else 400) << 20)}", short.data)
    time.sleep(15)
    load = Load(c, every=0.02)
    load.targets = [dead, sound]
    time.sleep(15)
    c.at(2.7)
    load.going = False
    time.sleep(0.1)
    dead.stop()
    wrong = load.finish(90)
    if wrong:
        time.sleep(150)
        wrong = load.finish(30)
    say(set(m for marks in load.marks.values() for m in marks), [line for n in edges for line in n.logged("cannot close.*")][:1])
    for n in edges:
        sh("umount", "-l", n.data)
    verdict(wrong, f"{sum(want - got for want, got in wrong.values())} acknowledged spans are not counted")
