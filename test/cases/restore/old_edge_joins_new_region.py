#!/usr/bin/env python3
"""An edge that was off during the upgrade from c298602d, and boots with its old build, is let into the new region.

P204: old and new nodes cannot be in one group. A node of 732badbd is refused. One of c298602d joins, meets a record that it cannot read,
ends, and is restarted as the shipped unit does. The script prints the worst data age meanwhile, and checks the counts.

Right: it never becomes a member.
--control upgrades from 732badbd instead.
"""
from lib import *

site = Site(1, {"r1": 3}, binary=old() if CONTROL else os.environ["TRACEFOLD_C298602D"])
site.start()
site.ready()
*sound, late = site.edges()
sender = Sender(site, every=0.02)
time.sleep(10)
site.stop(late, sig=signal.SIGKILL)
upgrade(site, site.centers(), sound)
before, ages, end = len(site.log(late)), [], time.time() + float(os.environ.get("SECONDS_OLD", 130))
while time.time() < end:
    if site.procs[late].poll() is not None:
        time.sleep(2)
        site.start(late)
    time.sleep(0.5)
    ages.append(round(time.time() - site.next()))
joins = site.log(late)[before:].count("Joined the group")
say("data age:", ages[::max(len(ages) // 25, 1)])
upgrade(site, [late])
sender.stop()
site.settle()
wrong, _ = audit(site, sender)
verdict(joins or wrong, "the old build joined %d times, and data was up to %d s old, with windows of 5 s" % (joins, max(ages)))
