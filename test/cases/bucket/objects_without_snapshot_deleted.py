#!/usr/bin/env python3
"""An empty center that finds its installation's objects, but no snapshot, deletes them all.

The bucket is being copied to another site, to rebuild the center there. Tools copy in the order of names, so `files/` comes before `snapshots/`.
The center starts before the one snapshot has come. The same happens if that object is gone, or was damaged and is deleted as the manual says.
The snapshot then arrives, but nothing that it names is there any more.

Right: a center deletes no object of a history that it has not read.
--control starts the center after the snapshot has come.
"""
from lib import *

W = 3
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history"]) as c:
    s3, center = S3(), c.centers[0]
    c.start()
    for _ in range(10):
        c.send("r1", [span("shop", "buy", time.time()) for _ in range(100)])
        time.sleep(1)
    c.applied(time.time() + W) and copied(c, time.time()) or give_up("no snapshot")
    center.stop()
    center.wipe()
    before = [k for k in s3.names("history/files/") if "/model/" in k or "/sums/" in k]
    CONTROL or [s3.objects.pop(k) for k in s3.names("history/snapshots/")]
    started = time.time()
    center.start()
    copied(c, started, 40)
    time.sleep(3)
    left = [k for k in before if k in s3.objects]
    say("the center counts", counted(c), "of 1000 spans; its status:", bucket(c), "; warnings in its log:", center.logged("(?:WARN|ERROR) .*bucket.*"))
    verdict(len(left) < len(before), f"the bucket has {len(left)} of its {len(before)} objects of models and sums left")
