#!/usr/bin/env python3
"""One object that the bucket has cut to no bytes is never uploaded again, and no file leaves the disks any more. They fill, and the center takes no windows.

A read of any range of an empty object gets 416. The read-back takes that for a bucket that is away, and cancels all other read-backs of its round.

Right: "If the disks have it, it is uploaded again before it leaves them", and the data stays fresh.
--control flips a byte of the object instead.
"""
from lib import *

W = 3
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history"], memory="1GiB") as c:
    s3, center = S3(), c.centers[0]
    small_disk(center, 12)
    c.start()
    load = workload(c, "r1", 2000, 600, "--services", 100)
    try:
        name = wait(lambda: next((k for k in s3.names() if re.search(r"/model/[^.]*$", k) and len(s3.objects[k]) > 20000), None), 60) or give_up("no upload")
        whole = s3.objects[name]
        s3.objects[name] = harmed = bytes([whole[0] ^ 1]) + whole[1:] if CONTROL else b""
        end = time.time() + option("--seconds", 240)
        while time.time() < end:
            time.sleep(10)
            age = time.time() - (c.through() or give_up("the center does not answer"))
            say(f"data is {age:.0f} s old; the disk has {shutil.disk_usage(center.data).used / 1e6:.1f} MB and the bucket {sum(map(len, list(s3.objects.values()))) / 1e6:.1f};", bucket(c).get("error", ""))
            if age > 60 or sum(map(len, list(s3.objects.values()))) > 20e6:
                break
    finally:
        load.kill()
    again = s3.objects.get(name) is not harmed
    verdict(not again and age > 60, f"the damaged object was {'' if again else 'never '}uploaded again, and data is {age:.0f} s old with windows of {W} s")
