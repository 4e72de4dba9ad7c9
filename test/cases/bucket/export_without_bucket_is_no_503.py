#!/usr/bin/env python3
"""While the bucket is away, an export that needs it gets 500, or a closed connection with no answer at all. Every other route says 503.

--models: only the reads of models fail, as when the sums are still on the disks.
Right: "A query that needs the bucket fails with 503", which tells a client to try again.
--control asks `operations` instead.
"""
from lib import *

with Cluster({"r1": 1, "r2": 1}, 1, 3, 1, ["--bucket", S3.URL + "/history"]) as c:
    s3, center = S3(), c.centers[0]
    c.start()
    began = int(time.time())
    for _ in range(8):
        a = span("shop", "buy", time.time(), 0.1)
        b = span("shop", "call", time.time() - 0.01, 0.05, 3, a)
        c.send("r1", [a, b]), c.send("r2", [span("bank", "pay", time.time() - 0.02, 0.02, 2, b)])
        time.sleep(1)
    ended = int(time.time()) + 1
    c.applied(ended + 9) and copied(c, time.time()) and restart_center(c, Node.wipe) or give_up("the center was not rebuilt")
    s3.hook = lambda method, key: 500 if "--models" not in sys.argv or CONTROL or "/model/" in key else None
    restart_center(c, patience=90)
    code, body, _ = c.ask("/tracefold/v1/" + ("operations" if CONTROL else "export"), center, **{"from": began, "to": ended, "service": "shop"})
    code != 200 or give_up("the bucket was not needed")
    verdict(code != 503, f"the answer is {code} {body.decode().strip()[:200]}")
