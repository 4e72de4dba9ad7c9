#!/usr/bin/env python3
"""A center that has run for a moment with a mistyped bucket path takes the right bucket over, and the rebuild that the manual then advises deletes all history.

The center loses its disks. It is started empty with a typo in the bucket's path, so it finds no history and takes a window.
The operator mends the path. The log says that the bucket has a later history, which "is neither read nor deleted", and bucket.md says to rebuild to have it.
He does, and gets only the last minute. The old snapshot and all its objects are then deleted from the bucket.

--restore: in place of the typo, the center is restored from an earlier backup, and then rebuilt.
Right: the rebuilt center has the history that the bucket had, or the bucket at least still has it.
--control rebuilds twice, with neither mistake.
"""
from lib import *

W, RESTORE = 3, "--restore" in sys.argv
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history/tracefold"]) as c:
    s3, center = S3(), c.centers[0]
    c.start()
    if RESTORE:
        c.applied(time.time())
        copied(c, time.time())
        restart_center(c, lambda n: n.backup())
    began = int(time.time()) // W * W
    for _ in range(10):
        c.send("r1", [span("shop", "buy", time.time()) for _ in range(100)])
        time.sleep(1)
    ended = int(time.time()) // W * W + W
    c.applied(ended + W) and copied(c, time.time()) or give_up("no snapshot")
    span_range = {"from": began, "to": ended}
    counted(c, **span_range) == 1000 or give_up("the spans do not count")
    models = lambda: [k for k in s3.names("history/tracefold/files/") if (m := re.search(r"/model/r1-(\d+)-\w+$", k)) and began <= int(m[1]) < ended]
    before = models()
    say("1000 spans count; the bucket has", len(before), "models of them, and", s3.names("history/tracefold/snapshots/"))

    if CONTROL:
        restart_center(c, Node.wipe)
    elif RESTORE:
        restart_center(c, Node.restore)
    else:
        restart_center(c, lambda n: (n.wipe(), n.set("bucket", S3.URL + "/history/tracefol")))
        c.applied(time.time())
        say("with the typo, the center counts", counted(c, **span_range))
        restart_center(c, lambda n: n.set("bucket", S3.URL + "/history/tracefold"))
    copied(c, time.time()) or give_up(f"no snapshot: {bucket(c)}")
    say("the log says:", center.logged("The bucket has a later history.*"))
    say("the bucket has", len(models()), "of the models, and", s3.names("history/tracefold/snapshots/"))

    restart_center(c, Node.wipe) or give_up("the center was not rebuilt")
    copied(c, time.time())
    after = counted(c, **span_range)
    say("after the rebuild the bucket has", s3.names("history/tracefold/snapshots/"))
    verdict(after != 1000 and len(models()) < len(before), f"the rebuilt center counts {after} of 1000 spans, and the bucket has {len(models())} of their {len(before)} models left")
