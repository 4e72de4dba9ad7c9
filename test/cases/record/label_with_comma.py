#!/usr/bin/env python3
"""P62, P64: /ingest drops what follows a comma in a label's value, so different hosts' profiles count as one, and versions merge. Unmarked.

20 hosts send equal stacks for the same 10 s, with the label host=rack7,slot0 ... host=rack7,slot19. Pyroscope's SDKs do not escape commas.
Two more send different stacks with version=1.4,stable and version=1.4,canary.
--control has a dash for the comma. Exit 1 if the bug shows.
"""
from lib import *

W, sep = 5, "-" if CONTROL else ","
with Cluster({"r1": 1}, 1, W, 2) as c:
    c.start()
    t = int(time.time())
    def push(name, body):
        query = urllib.parse.urlencode({"name": name, "from": t - 10, "until": t})
        assert c.http.call(c.groups["r1"][0].ip, 4318, "/ingest?" + query, "ingest-r1", body, "text/plain")[0] == 200
    for i in range(20):
        push(f"idle{{host=rack7{sep}slot{i}}}", "main;poll 3\n")
    push(f"shop{{version=1.4{sep}stable}}", "main;old 5\n"), push(f"shop{{version=1.4{sep}canary}}", "main;new 7\n")
    c.applied(time.time() + W) or sys.exit(2)
    a = c.get("profiles", service="idle", **{"from": t, "to": t + 1})
    import gzip
    canary = gzip.decompress(c.ask("/tracefold/v1/profile", service="shop", version=f"1.4{sep}canary", **{"from": t, "to": t + 1})[1])
    count = sum(p["profiles"] for p in a["profiles"])
    say("counted", count, "of 20 profiles; marks:", a["incomplete"], "; the canary's profile has its stack:", b"new" in canary)
    sys.exit(count != 20 or b"new" not in canary)
