#!/usr/bin/env python3
"""Behind a balancer, losing the path to a center node that only relays stops a region's recalls for 78 s.

The node stays up in the center, but packets to its link port are dropped. It is not the region's node, and the balancer
stops choosing it at once. With --fault pair, it is cut off from the region's node instead.
With --fault isolate, the region's own node is cut off from both its peers.

Right: recalls work again within 15 s (the link's page: a silent node is left after 6 s).
--control lists each node's own address, with the same fault.
"""
import itertools
from lib import *

FAULT = option("--fault", "port")
with Cluster({"r1": 1}, 3, 10, 4) as c:
    edge, pool, turn = c.groups["r1"][0], list(c.centers), itertools.count()
    edge.set("sample_one_in", -1)
    if not CONTROL:
        config = open(edge.config).read()
        open(edge.config, "w").write(re.sub(r"centers:\n(\s+- .*\n)+", "centers: [10.7.0.254:7403]\n", config))
        balancer(7403, lambda: pool[next(turn) % len(pool)])
    c.start()
    wait(c.through, 90) or give_up("the region never delivered")
    load = Load(c, every=1)
    spans = [span("shop", "GET", time.time()) for _ in range(300)]
    c.send("r1", spans)
    load.spans += [s["end"] for s in spans]
    time.sleep(17)
    home = next(n for n in c.centers if n.name == edge.logged(r"link session began.*node=(\S+)")[-1])
    answers = []

    def recall(s):
        began = time.time()
        code, body, _ = c.ask("/tracefold/v1/real/traces/" + s["trace"], home, timeout=20)
        answers.append((began, code, body))
    for t in [thread(recall, spans.pop()) for _ in range(12)]:
        t.join()
    all(code == 200 for _, code, _ in answers) or give_up("recalls failed before the fault")
    others = [n for n in c.centers if n is not home]
    victim = max(others, key=lambda n: sh(*n.enter, "ss", "-Htn", "sport", "=", ":7403").count("ESTAB"))
    rules = ["tcp dport 7403 drop"] if FAULT == "port" else [f"ip saddr {home.ip} drop"]
    if FAULT == "isolate":
        victim, rules = home, [f"ip saddr {n.ip} drop" for n in others]
    say("the region is with", home, "and the fault hits", victim)
    pool.remove(victim)
    home = others[0] if victim is home else home  # the node that is asked
    sh(*victim.enter, "nft", "add table ip t; add chain ip t i { type filter hook input priority 0; }; " + "; ".join("add rule ip t i " + r for r in rules))
    began, oldest = time.time(), 0
    while time.time() < began + 95:
        thread(recall, spans.pop())
        oldest = max(oldest, time.time() - (c.through(nodes=[home]) or time.time()))
        time.sleep(0.5)
    time.sleep(5)
    failed = [(t - began, body) for t, code, body in answers if code != 200]
    for line in edge.logged(r".*link session.*")[-4:]:
        print(line)
    failed and say("for example:", failed[len(failed) // 2][1][:300])
    say(f"windows were up to {oldest:.0f} s old, where 14 is usual")
    sh(*victim.enter, "nft", "delete table ip t")
    load.finish() and verdict(True, "counts differ")
    lasted = max(t for t, _ in failed) - min(t for t, _ in failed) if failed else 0
    verdict(lasted > 15, f"{len(failed)} of {len(answers)} recalls found nothing, over {lasted:.0f} s")
