"""Trouble of 30 services spreads over four regions. The overview must still list another service that fails. With --control it begins everywhere at once."""
from lib import *


def make(i, end):
    spans = {"r%d" % (r + 1): [s for k in range(30) for s in requests("app-%d" % k, end, 20, failing=0.9 * (i >= 6 + 4 * r * (not CONTROL)))] for r in range(4)}
    spans["r1"] += requests("billing", end, 100, failing=0.3 * (i >= 10))
    return spans


with Cluster(regions=4, grace=4) as c:
    c.begin()
    c.play(0, 24, make)
    c.wait(c.at(24))
    listed = [x["service"] for x in c.ui("changes", from_=c.at(0), to=c.at(24))["changes"]]
    print(len(listed), "rows of", len(set(listed)), "services")
verdict([] if "billing" in listed and len(set(listed)) == 31 else ["the overview leaves out a service that fails"])
