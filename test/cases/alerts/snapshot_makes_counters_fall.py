#!/usr/bin/env python3
"""L1223. After the center's disk is put back from a snapshot, remote write goes on from the old counters.

They are lower than those that Prometheus has, but not zero. It reads a reset, and counts all that was ever sent a second time.
The center has an ext4 file system of its own in a file, which is copied while it is stopped. Needs loop devices and `prometheus` on the PATH.

Right: Prometheus's `increase` is at most what was sent.
--control restores the files of the same snapshot, which the center notices.
"""
from lib import *

W = 5
with Cluster({"r1": 1}, 1, W, 2, flags=["--remote-write", WRITE]) as c:
    n, receiver = c.centers[0], Receiver(c)
    image = n.dir + "/disk.img"
    receiver.prometheus()
    sh("truncate", "-s", "2G", image)
    sh("mkfs.ext4", "-q", "-m", "0", image)
    os.makedirs(n.data, exist_ok=True)
    sh("mount", "-o", "loop", image, n.data)
    try:
        c.start()
        c.applied(time.time() + W) or give_up("no window came")
        c.send("r1", [span("shop", "GET", time.time()) for _ in range(10000)])  # stands for the days before
        traffic = Traffic(c, lambda region, now: [span("shop", "GET", now) for _ in range(10)])
        counter = lambda: [(t, v) for t, v in receiver.samples("traces_span_metrics_calls_total") if v == v]

        def sent_on():
            t = time.time() + 3 * W
            wait(lambda: counter() and counter()[-1][0] > t, 120) or give_up("nothing more was sent")
        sent_on()
        n.stop(15)
        n.backup()
        sh("umount", n.data)
        sh("cp", "--sparse=always", image, image + ".old")
        sh("mount", "-o", "loop", image, n.data)
        n.start()
        sent_on()
        sent_on()
        n.stop(15)
        if CONTROL:
            sh("sh", "-c", 'rm -rf "$0"/* && cp -a "$1"/. "$0"', n.data, n.dir + "/old")
        else:
            sh("umount", n.data)
            os.rename(image + ".old", image)
            sh("mount", "-o", "loop", image, n.data)
        n.start()
        sent_on()
        say("the counter:", *(f"{v:g}" for _, v in counter()))
        say("windows:", dict(collections.Counter(w["state"] for w in c.get("windows")["windows"])))
        counted = float(receiver.query("sum(increase(traces_span_metrics_calls_total[10m]))", time=counter()[-1][0])[0]["value"][1])
        sent = 10000 + len(traffic.acked)
        verdict(counted > 1.1 * sent, f"{sent} spans were sent, and Prometheus's increase is {counted:.0f}")
    finally:
        n.stop()
        sh("umount", n.data, check=False)
