"""Three edges with disks of 1.5 GiB go through kills in turn, an overload, and a link cut that fills the spool. It takes 45 minutes.

The kills come first, so that no restart hides what the other two leave behind.
"""
import sys, time
from hosts import LINK, Site, arguments, say

SECONDS, RATE, OVERLOAD = 40 * 60, 30_000, 300_000  # these disks keep the fingerprints of 75,000 spans/s

with Site(arguments(__doc__), centers=1, disk=3 << 29) as site:
    site.watch()
    began = time.time()
    senders = site.load("load", SECONDS, 1, f"--rate={RATE}", "--services=500", "--seed=25", "--retry-for=15m") + [site.audit(SECONDS, "--may-coarsen")]

    def at(minute, what):
        time.sleep(max(0, began + 60 * minute - time.time()))
        say(what, *(n.use() for n in site.edges))

    def until_the_spool_is_full():
        while b"the spool is full" not in (site.get(site.edges[0], "/tracefold/v1/status") or b""):
            if time.time() > began + SECONDS - 300:
                sys.exit("the spool did not fill in time")
            time.sleep(1)
        at(0, "spool full")
        time.sleep(60)

    at(3, "kills in turn")
    for edge in site.edges * 2:
        site.power([edge], 10)
        time.sleep(20)
    at(7, "overload")
    senders += site.load("overload", 180, 3, f"--rate={OVERLOAD - RATE}", "--services=500", "--seed=26", "--retry-for=5s")
    at(12, "link cut")
    site.drop(LINK, 0, until_the_spool_is_full)
    last_fault = time.time()
    at(0, "link healed")
    at(39.8, "at rest")
    failed = site.judge(last_fault, senders)
    say("failed:" if failed else "passed", *failed)
sys.exit(bool(failed))
