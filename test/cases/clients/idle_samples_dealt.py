#!/usr/bin/env python3
"""Pyroscope's Node SDK 0.6.4 sends `(idle)` with its samples and a wall time of 0. This sends the same form, and reads it with `go tool pprof` (needs go).
--control: idle has its time."""
from lib import *
import re
texts = ["", "(idle)", "burn", "samples", "count", "wall", "nanoseconds"]
values = {1: (886, 886 * 10**7 if CONTROL else 0), 2: (341, 341 * 10**7)}
sent = (sized(1, num(1, 3) + num(2, 4)) + sized(1, num(1, 5) + num(2, 6)) + b"".join(sized(6, s) for s in texts) + b"".join(
    sized(2, num(1, f) + sized(2, b"".join(map(varint, v)))) + sized(4, num(1, f) + sized(4, num(1, f))) + sized(5, num(1, f) + num(2, f)) for f, v in values.items()))
with Cluster() as c:
    assert post(c.http, "/ingest?format=pprof&name=web", sent)[0] == 200
    c.settle()
    def top(profile):
        open(c.dir + "/p", "wb").write(profile)
        out = subprocess.run(["go", "tool", "pprof", "-top", "-symbolize=none", "-sample_index=samples", c.dir + "/p"], capture_output=True, text=True, check=True).stdout
        return {m[2]: int(m[1]) for m in re.finditer(r"^ *(\d+) +\S+% .*  (\S+)$", out, re.M)}
    want, got = top(sent), top(c.get("profile", service="web"))
verdict(want != got, f"samples sent {want}, answered {got}")
