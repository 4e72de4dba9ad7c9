#!/usr/bin/env python3
"""Requests within the documented limits that are refused for good, and limits that get the answer for a malformed request.
--control: a little smaller, and a limit that is answered rightly."""
from lib import *
import base64
problems = []
with Cluster("--memory-bytes", "2GiB") as c:
    def check(what, want, path, body, headers=None):
        status, text = post(c.http, path, body, headers)
        if status != want: problems.append(f"{what}: {status} {text[-90:]}, not {want}")
    eight, n = attributes(9, {k: 1 for k in "abcdefgh"}), 220_000 if CONTROL else 225_000
    check(f"{n} spans with {8 * n} attributes, under a named scope", 200, "/v1/traces", request("s", [span("a", more=eight) for _ in range(n)], scope="lib"))
    labels, n = [{"name": "l%d" % i, "value": "v"} for i in range(30)], 6000 if CONTROL else 7000
    check(f"a JSON push of {n} profiles with 30 labels", 200, PUSH, json.dumps({"series": [
        {"labels": labels, "samples": [{"rawProfile": base64.b64encode(pprof({"a": 1}, at=time.time_ns())).decode()}]} for _ in range(n)]}).encode(), {"Content-Type": "application/json"})
    if CONTROL: check("a profile of over 16 MiB", 413, "/ingest?name=p", b"a 1\n" * (5 << 20))
    else: check("a profile of over 1,048,576 stacks", 413, "/ingest?name=p", b"a 1\n" * ((1 << 20) + 1))
verdict(bool(problems), "; ".join(problems) or "all as documented")
