#!/usr/bin/env python3
"""While the bucket refuses writes, models that expire are deleted from it, though only they have its copy of profiles and counts by value.

The center is then lost and rebuilt. Hours pass by restarting the nodes with their own clocks ahead.
Right: counts by value are kept for retain_details, and the last snapshot had them.
--control refuses deletions too.
"""
from lib import *

AGE = option("--models", 6)
with Cluster({"r1": 1}, 1, 60, 2, ["--bucket", S3.URL + "/history"], memory="1GiB") as c:
    s3, center = S3(), c.centers[0]
    if AGE != 48:
        center.set("retain_models", f"{AGE}h"), center.set("retain_details", "9600h")
    start = int(time.time()) // 3600 * 3600 + 3600
    kinds = lambda names: dict(collections.Counter(k.split("/")[3] for k in names if "/files/" in k))
    def hours(ahead):
        for n in c.nodes:
            n.stop(15)
        c.ahead = int(ahead * 3600)
        c.start()
        not ahead or c.applied(time.time() + c.ahead - c.window - 5, 90) or give_up("the region did not catch up")
    def red(when):
        q = {"service": "shop", "key": "color", "from": start, "to": start + 3600, "base_from": start + 3600, "base_to": start + 7200}
        code, body, warnings = c.ask("/tracefold/v1/compare/values", **q)
        say(when, code, body[:700], warnings, kinds(s3.names()))
        return sum(r["count"] for r in json.loads(body).get("rows") or []) if code == 200 else None
    hours(0), hours(2)
    c.send("r1", [span("shop", "buy", start + 630, attrs={"color": "red"}) for _ in range(100)])
    hours(4)
    for _ in range(2):
        restart_center(c)
        time.sleep(12)
    restart_center(c), copied(c, time.time() + c.ahead - 3, 20) or give_up("no snapshot")
    before, stored = red("at the last snapshot:"), set(s3.names())
    s3.hook = lambda method, key: 507 if method == "PUT" or CONTROL and method == "DELETE" else None
    hours(AGE + 5)
    wait(lambda: any("/model/" in k for k in stored - set(s3.names())), 30), time.sleep(8)
    kept = red("before the loss:")
    say("deleted:", kinds(stored - set(s3.names())))
    center.stop()
    s3.hook = lambda *_: None
    restart_center(c, Node.wipe) or give_up("no rebuild")
    red("rebuilt:"), time.sleep(15)
    after = red("later:")
    say(counted(c, **{"from": start, "to": start + 3600}), "spans count;", center.logged("every copy.*")[:5])
    say([w for w in windows(c, **{"from": start + 600, "to": start + 660})], c.get("operations", **{"from": start, "to": start + 3600}).get("notes"))
    before == kept == 100 or give_up("the values were not there")
    verdict(after != before, f"the last snapshot had {before} spans by value, and the rebuilt center has {after}")
