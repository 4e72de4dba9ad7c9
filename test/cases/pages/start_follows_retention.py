#!/usr/bin/env python3
"""Once an incident's first models have expired, its start follows the edge of retention.

One tenant of "shop" fails from window 8, and the center keeps models for 15 windows. The page is opened after window 36.
Right: the change begins in window 8, with that tenant as its cause.

--control keeps the models.
"""
from lib import *

with Cluster() as c:
    if not CONTROL:
        center = next(n for n in c.nodes if n["role"] == "center")
        os.kill(center["pid"], signal.SIGKILL)
        with open(center["command"][center["command"].index("--config") + 1], "a") as config:
            config.write("retain_models: %ds\n" % (15 * c.window))
        c.restarted.append(subprocess.Popen(center["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        for _ in range(300):
            try:
                if c.raw("/tracefold/v1/regions")[0] == 200: break
            except OSError:
                pass
            time.sleep(0.2)
    c.begin()
    c.play(0, 36, lambda i, end: {"r1": requests("shop", end, 1000, failing=0.003, attrs={"tenant": "good"}) +
                                        requests("shop", end, 50, failing=0.6 * (i >= 8), attrs={"tenant": "bad"})})
    c.wait(c.at(36))
    for _ in range(300):
        oldest = c.api("regions")["regions"][0].get("models_from")
        if CONTROL or oldest and c.number(oldest) > 12: break
        c.send(requests("other", time.time(), 1))
        time.sleep(0.2)
    else:
        give_up("no model expired")
    changes = Page(c, "shop", c.at(0), c.at(36)).changes

print([card(c, change) for change in changes])
verdict(["the changes are %s" % [card(c, change) for change in changes]] * ([(c.number(x["start"]), x.get("cause", {}).get("value")) for x in changes] != [(8, "bad")]))
