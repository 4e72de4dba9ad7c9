"""Three edges under load have slow disks, and then full ones: first one edge, and then all. It takes 13 minutes.

The load is enough for chunks and fingerprints to wait on those disks.
"""
import os, subprocess, sys, time
from hosts import Site, arguments, say, sh

SECONDS, EACH = 660, 80


def slow(nodes):
    """Writes get through for only a fifth of each second."""
    end = time.time() + EACH
    while time.time() < end:
        try:
            for n in nodes:
                sh("fsfreeze", "--freeze", n.data)
            time.sleep(0.8)
        finally:
            for n in nodes:
                subprocess.run(["fsfreeze", "--unfreeze", n.data])
        time.sleep(0.2)


def full(nodes):
    """Another program takes every free block, and each that is freed."""
    end = time.time() + EACH
    while time.time() < end:
        for n in nodes:
            subprocess.run(["fallocate", "--length", str(n.disk), n.data + "/ballast"], stderr=subprocess.DEVNULL)  # it keeps what it got
        time.sleep(1)
    for n in nodes:
        os.remove(n.data + "/ballast")


with Site(arguments(__doc__), centers=1, disk=6 << 30) as site:
    site.watch()
    senders = site.load("load", SECONDS, 1, "--rate=100000", "--services=500", "--seed=35", "--retry-for=15m") + [site.audit(SECONDS, "--may-coarsen")]
    time.sleep(60)
    for fault in slow, full:
        for nodes in site.edges[:1], site.edges:
            time.sleep(15)
            say(fault.__name__, *(n.name for n in nodes))
            fault(nodes)
    all_full = (time.time() - EACH, time.time())
    failed = site.judge(time.time(), senders, [all_full]) + [n.name + " stopped" for n in site.edges if n.process.poll() is not None]
    say("failed:" if failed else "passed", *failed)
sys.exit(bool(failed))
