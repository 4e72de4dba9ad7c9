#!/usr/bin/env python3
"""A version that has been rolled out to a whole service and fails 30% of its requests is not named: "No value stands out".

"shop" goes from version 1.0, which fails 0.3%, to 2.0 over three windows, with new pods. Its page is opened ten windows later.
Right: the change begins with the rollout and is due to service.version = 2.0, and Attributes lists that first, against about 0.3%.

--slow makes 2.0 three times as slow in place of failing.
--control stops the rollout at a third of the requests, and asks only that the version is named.
"""
from lib import *


def window(i, end):
    new = min(max(i - 7, 0), 1 if CONTROL else 3)
    pods = [("2.0" if pod < new else "1.0", pod) for pod in range(3)]
    return {"r1": [s for version, pod in pods for s in requests(
        "shop", end, 340, millis=30 if version == "2.0" and flag("slow") else 10, failing=0.3 if version == "2.0" and not flag("slow") else 0.003,
        resource={"service.version": version, "k8s.pod.name": "shop-%s-%d" % (version, pod)})]}


with Cluster() as c:
    c.begin()
    c.play(0, 21, window)
    c.wait(c.at(21))
    page = Page(c, "shop", c.at(0), c.at(21))
    found = page.ask("attributes")["slow" if flag("slow") else "failing"]

change = page.changes[0] if page.changes else give_up("no change is listed")
print(card(c, change), found[:2])
problems = ["Attributes begins with %s" % found[:1]] * ([f["value"] for f in found[:1]] != ["2.0"])
if not CONTROL:
    problems += ["the change is " + card(c, change)] * (change.get("cause", {}).get("value") != "2.0" or c.number(change["start"]) != 8 or "end" in change)
    problems += ["the others are said to fail %.1f%%" % (100 * f["usual_error_rate"]) for f in found[:1] if f["usual_error_rate"] > 0.01]
verdict(problems)
