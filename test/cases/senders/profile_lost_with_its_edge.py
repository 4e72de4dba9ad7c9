#!/usr/bin/env python3
"""The guide's Go example sends its profiles straight to an edge and never retries, so those for a dead edge are lost, with no mark.

Two copies start together. One sends to an edge that is dead until the other's first profile shows.
Right: both have a profile of that time, or one of its windows is marked. --control kills no edge.

Needs Go, and builds examples/go in the checkout that has $COLLECTOR_YAML.
"""
from lib import *

subprocess.run(["go", "build", "-o", WORK + "/shop", "./examples/go"], cwd=os.path.dirname(os.environ["COLLECTOR_YAML"]) + "/..", check=True)
up(3)
CONTROL or stop(name(1))
settle()  # the region has got over the death
began = int(time.time()) // W * W + W
time.sleep(began - time.time())
for service, n in (("unlucky", 1), ("lucky", 2)):
    PROCS[service] = subprocess.Popen([WORK + "/shop"], stdout=subprocess.DEVNULL, env={**ENV, "OTEL_SERVICE_NAME": service, "TOKEN": "none",
        "EDGE": "http://" + edge(n), "OTEL_EXPORTER_OTLP_ENDPOINT": "http://" + edge(2)})
def profiled(**params): return {r["service"] for r in get("profiles", **params)["profiles"] or []}
until(lambda: "lucky" in profiled())
CONTROL or start(name(1))
until(lambda: "unlucky" in profiled())
settle()
first = {"from": began, "to": began + 25}  # the SDK uploads every 15 s
assert "lucky" in profiled(**first)
marks = [w["incomplete"] for w in get("windows", **first)["windows"] if w.get("incomplete")]
print("the first profiles are of", profiled(**first), "and the marks are", marks)
verdict(["unlucky has no first profile"] * ("unlucky" not in profiled(**first) and not marks), "a profile is lost, and no window is marked")
