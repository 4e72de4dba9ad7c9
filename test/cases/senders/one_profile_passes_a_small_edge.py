#!/usr/bin/env python3
"""One profile that is within the limits takes an edge past its `memory_bytes` of 256 MiB.

Right: the edge's resident memory stays within that. --control sends a hundredth of the stacks.
"""
import random
from lib import *

up(1, "--memory-bytes", "256MiB")
r = random.Random(1)
profile = pprof({";".join(f"f{r.randrange(5000)}" for _ in range(100)): 1 for _ in range(88 if CONTROL else 8800)}, time.time_ns() - 10**10)
send(profile, path="/ingest?name=shop&format=pprof")
settle()
assert get("profiles")["profiles"]
peak = int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{PROCS[name()].pid}/status").read())[1]) >> 10
print(peak, "MiB")
verdict([f"the edge peaked at {peak} MiB of 256"] * (peak > 256), "one profile takes an edge past its memory")
