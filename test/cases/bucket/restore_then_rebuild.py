#!/usr/bin/env python3
"""A center is restored from a backup that is older than its last term, goes on, and is later lost and rebuilt.

By default the term came from a rebuild. With --twice it came from a first restore of the same backup.
Right: the rebuild loses only what was confirmed after the snapshot that `status` last showed, and snapshots go on meanwhile.
--control leaves out the first rebuild or restore.
"""
from lib import *

W, TWICE = 3, "--twice" in sys.argv
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history"], memory="1GiB") as c:
    s3, center = S3(), c.centers[0]
    c.start()
    Load(c)
    c.applied(time.time()) and copied(c, time.time()) or give_up("no snapshot")
    restart_center(c, lambda n: (n.backup("a"), n.backup("b"))) and copied(c, time.time()) or give_up("no backup")
    if not CONTROL:
        restart_center(c, (lambda n: n.restore("a")) if TWICE else Node.wipe) and copied(c, time.time()) or give_up("no new term")
    restart_center(c, lambda n: n.restore("b")) or give_up("no restore")
    span = {"from": int(time.time()) // W * W + 2 * W, "to": int(time.time()) // W * W + 6 * W}
    c.applied(span["to"] + W, 60) or give_up("the region did not go on")
    fresh, before = copied(c, time.time(), 30), counted(c, **span)
    say("restored:", before, picture(windows(c)), bucket(c), s3.names("history/snapshots"))
    restart_center(c, Node.wipe) and c.applied(time.time(), 60) or give_up("no rebuild")
    after = counted(c, **span)
    say("rebuilt:", after, picture(windows(c)), bucket(c), center.logged("Rebuilding the ledger.*"))
    verdict(after != before, f"the restored center {'stored a snapshot of' if fresh else 'stored no snapshot, with'} {before} new spans, and the rebuild has {after}")
