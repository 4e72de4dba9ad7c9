"""Errors grow steadily and alike in six regions, so each page must open on all six. With --control they rise in one step."""
from lib import *

REGIONS, SERVICES = ["r%d" % r for r in range(1, 7)], ["shop-%d" % k for k in range(8)]


def make(i, end):
    share = 0.01 + (0.3 * (i > 10) if CONTROL else 0.025 * max(i - 10, 0))
    return {r: [s for name in SERVICES for s in requests(name, end, 80, failing=sum(random.random() < share for _ in range(80)) / 80)] for r in REGIONS}


problems = []
with Cluster(regions=6, grace=4) as c:
    c.begin()
    c.play(0, 32, make)
    c.wait(c.at(32))
    for name in SERVICES:
        changes = Page(c, name, c.at(0), c.at(32)).changes
        print(name, [card(c, x) for x in changes])
        if not changes or changes[0]["regions"] != REGIONS: problems.append("the page of %s opens on some of its regions" % name)
verdict(problems)
