#!/usr/bin/env python3
"""A center that was started a moment before a copy of its bucket began deletes the copied files, if it lists the bucket before their snapshot has come.

It lists at each restart, at each change of the node that copies, after a failed upload, and every hour.

Right: a center deletes no object of a history that it has not read.
--control has the snapshot come before the restart.
"""
from lib import *

W = 3
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history"]) as c:
    s3, center = S3(), c.centers[0]
    c.start()
    for _ in range(20):
        c.send("r1", [span("shop", "buy", time.time()) for _ in range(50)])
        time.sleep(2)
    c.applied(time.time() + W) and copied(c, time.time()) or give_up("no snapshot")
    center.stop()
    source, ended = dict(s3.objects), time.time()
    s3.objects.clear()
    restart_center(c, Node.wipe) and copied(c, ended) or give_up("the center did not start in the empty bucket")
    copy = lambda prefix: s3.objects.update({k: v for k, v in source.items() if k.startswith(prefix)})
    copy("history/files/")
    CONTROL and copy("history/snapshots/")
    restart_center(c) and copied(c, time.time()) or give_up("no snapshot after the restart")
    time.sleep(2)
    copy("history/snapshots/")
    copied(c, time.time()) and copied(c, time.time())
    before = [k for k in source if "/model/" in k or "/sums/" in k]
    left = [k for k in before if k in s3.objects]
    say(bucket(c))
    verdict(len(left) < len(before), f"the bucket has {len(left)} of the {len(before)} copied objects of models and sums left")
