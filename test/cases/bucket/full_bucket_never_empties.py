#!/usr/bin/env python3
"""A bucket that has once been full stays full, though all that it holds has expired.

The bucket has a quota of 4 MB, and history is kept for 30 s. Usual traffic needs a small part of that. A burst fills the bucket, and ends.
Expired objects are deleted only after a round has stored all new files and its snapshot, for which there is no room.
So there is no backup from then on, and nothing leaves the disks. Shorter ages do not help.

Right: once the burst's windows have expired, their objects are deleted and snapshots go on.
--control gives the same burst a bucket without a quota.
"""
from lib import *

W, QUOTA = 3, 4e6
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history"], memory="1GiB") as c:
    s3, center, refused = S3(), c.centers[0], []
    center.set("retain_models", "30s"), center.set("retain_sums", "30s")
    used = lambda: sum(map(len, list(s3.objects.values())))
    s3.hook = lambda method, key: refused.append(key) or 507 if method == "PUT" and not CONTROL and used() > QUOTA else None
    c.start()
    Load(c)
    burst = workload(c, "r1", 3000, 600, "--services", 100)
    try:
        wait(lambda: refused or CONTROL and used() > QUOTA, 200) or give_up("the bucket did not fill")
    finally:
        burst.kill()
    ended = time.time()
    wait(lambda: unix(c.get("regions")["regions"][0].get("sums_from", "2000-01-01T00:00:00Z")) > ended + 2 * W, 120) or give_up("the burst did not expire")
    again = copied(c, time.time(), 60)
    say(picture(windows(c)), bucket(c))
    verdict(not again, f"the burst has expired, and history takes {center.metric('tracefold_center_stored_bytes') / 1e6:.1f} MB; the bucket holds {used() / 1e6:.1f} MB, "
            f"and its last snapshot is {time.time() - unix(bucket(c)['copied_at']):.0f} s old")
