#!/usr/bin/env python3
"""A shipper that dies in the middle of a large upload holds up its region's deliveries for a minute, though another takes over in seconds.

Windows of 15 s, and `tracefold load` at 24,000 spans/s. The shipper is killed once 1.8 MB of a model has left it.

Right: every window is applied within 30 s of its end.
--control kills the shipper just after that model is applied.
"""
from lib import *

W, G = 15, 4
with Cluster({"r1": 3}, 3, W, G) as c:
    [n.set("link_rate", "8mbit") for n in c.groups["r1"]]  # so that the names are ready well before the kill
    c.start()
    edges = c.groups["r1"]
    c.tracers.append(subprocess.Popen([BIN, "load", *[x for n in edges for x in ("--edge", "r1=" + n.ip)], "--ca", c.dir + "/site/clients/ca.crt", "--token", c.http.token("ingest-r1"),
                                       "--variant", "messy", "--rate", "24000", "--services", "100", "--duration", "55s", "--record", c.dir + "/load.rec"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(20)
    c.at(G - 1)
    end = time.time() // W * W
    shipper = next(n for n in edges if n.metric("tracefold_link_connected"))
    before = shipper.metric("tracefold_link_sent_bytes_total")
    while shipper.metric("tracefold_link_sent_bytes_total") < before + option("--bytes", 1800000):
        time.time() < end + W or give_up("no large model was sent")
        time.sleep(0.02)
    CONTROL and c.applied(end)
    shipper.stop()
    say("killed", shipper)
    c.applied(end + 4 * W, 100) or give_up("the windows did not come")
    delays = [round(unix(w["applied_at"]) - unix(w["end"])) for w in c.get("windows", **{"from": int(end - W)})["windows"] if w["applied_at"]]
    for n in c.nodes:
        [print("  ", n, line) for line in n.logged(r"\S+ \w+ (?:link session|a delivery is|cannot confirm).*")]
    verdict(max(delays) > 30, f"windows were applied {delays} s after their ends")
