#!/usr/bin/env python3
"""If snapshots of every disk of a region and its center are put back, what was acknowledged after them is lost, and no window says so.

Each node has an ext4 file system of its own in a file, which is copied while it is stopped. Needs loop devices.

Right: those spans count, or their window says that acknowledged data is lost. --control puts nothing back.
"""
from lib import *

W = 5
with Cluster({"r1": 1}, 1, W, 2) as c:
    def with_disks_away(step):
        for n in c.nodes:
            n.stop(15)
            sh("umount", n.data, check=False)
        for n in c.nodes:
            step(n.dir + "/disk.img")
            os.makedirs(n.data, exist_ok=True)
            sh("mount", "-o", "loop", n.dir + "/disk.img", n.data)
        c.start()
        c.applied(time.time() + 2 * W) or give_up("no window came")
    counted = lambda: sum(r["count"] for r in c.get("operations")["operations"] or [])
    try:
        with_disks_away(lambda image: (sh("truncate", "-s", "2G", image), sh("mkfs.ext4", "-q", "-m", "0", image)))
        with_disks_away(lambda image: sh("cp", "--sparse=always", image, image + ".old"))
        at = time.time()
        c.send("r1", [span("shop", "GET", at) for _ in range(100)])
        wait(lambda: counted() == 100, 120) or give_up("the spans did not count")
        with_disks_away(lambda image: CONTROL or os.rename(image + ".old", image))
        window, = c.get("windows", **{"from": int(at), "to": int(at) + 1})["windows"]
        verdict(counted() != 100 and "lost" not in json.dumps(window), f"100 spans were acknowledged and {counted()} count, in the window {window}")
    finally:
        for n in c.nodes:
            n.stop()
            sh("umount", n.data, check=False)
