"""Three edges with disks of 1.5 GiB go through kills in turn, an overload, and a link cut that fills the spool. It takes 50 minutes.

The kills come first, so that no restart hides what the other two leave behind.
"""
import sys, time
from hosts import Site, arguments, say

SECONDS, RATE, OVERLOAD = 44 * 60, 30_000, 300_000  # these disks keep the fingerprints of 75,000 spans/s

with Site(arguments(__doc__), centers=1, disk=3 << 29) as site:
    site.watch()
    began = time.time()
    senders = site.load("load", SECONDS, 1, f"--rate={RATE}", "--services=500", "--seed=25", "--retry-for=15m") + [site.audit(SECONDS, "--may-coarsen")]

    def at(minute, what):
        time.sleep(max(0, began + 60 * minute - time.time()))
        say(what, *(n.use() for n in site.edges))

    at(4, "kills in turn")
    for edge in site.edges * 2:
        site.power([edge], 10)
        time.sleep(20)
    at(9, "overload")
    senders += site.load("overload", 300, 3, f"--rate={OVERLOAD - RATE}", "--services=500", "--seed=26", "--retry-for=5s")
    at(17, "link cut")
    site.link(None, 20 * 60)
    last_fault = time.time()
    at(37, "link healed")
    at(43, "at rest")
    failed = site.judge(last_fault, senders)
    say("failed:" if failed else "passed", *failed)
sys.exit(bool(failed))
