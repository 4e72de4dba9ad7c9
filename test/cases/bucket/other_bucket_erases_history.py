#!/usr/bin/env python3
"""A center that is pointed for some seconds at another bucket of its own installation books all that has left its disks as lost, and then refuses the right bucket.

The other bucket is from a trial, in which the rebuild was rehearsed. The site then started afresh, with a new path.
Later the center is started once with the trial's old configuration, and then with the right one again.

Right: "The bucket is empty, or is another one: ... all is well once the right bucket is back."
--control points it at an empty path instead.
"""
from lib import *

W = 3
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history/trial"], memory="1GiB") as c:
    s3, center = S3(), c.centers[0]
    use = lambda path: lambda n: n.set("bucket", S3.URL + "/history/" + path)
    c.start()
    c.applied(time.time()) and copied(c, time.time()) and restart_center(c, Node.wipe) and copied(c, time.time()) or give_up("the trial failed")
    for n in c.nodes:
        n.stop(), n.wipe()
    use("real")(center), small_disk(center, 12)
    c.start()
    load = workload(c, "r1", 2000, 600, "--services", 100)
    try:
        wait(lambda: sum(len(s3.objects.get(k, "")) for k in s3.names("history/real")) > 10e6, 200) or give_up("the bucket did not fill")
    finally:
        load.kill()
    until = time.time() + 2 * W
    c.applied(until + 2 * W) and copied(c, time.time()) or give_up("no snapshot")
    before = counted(c, to=int(until))
    say("before:", before, "spans,", picture(windows(c)))

    restart_center(c, use("empty" if CONTROL else "trial"))
    time.sleep(20)
    say("with the other bucket:", counted(c, to=int(until)), "spans,", picture(windows(c)), bucket(c).get("error", ""))
    restart_center(c, use("real"))
    time.sleep(15)
    after = counted(c, to=int(until))
    say("with the right one:", after, "spans,", picture(windows(c)), bucket(c).get("error", ""))
    verdict(after != before, f"with the right bucket back, {after} of {before} spans count, and {picture(windows(c)).count('l')} windows are lost")
