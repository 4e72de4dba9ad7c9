#!/usr/bin/env python3
"""The holder of one role has one fault for 220 s. It takes 5 to 7 minutes.

--role is leader, shipper, keeper, region-etcd or center-etcd.
--fault is hung-reads, slow-syncs (of 1.5 s), late-packets (by 1.8 s) or mtu (its packets of over 1,000 bytes are lost).

Right: the sound edges go on acknowledging, spans and calls between regions show within three minutes, and in the end all counts are exact.
--control has no fault.
"""
from lib import *

role, fault = option("--role", "leader"), option("--fault", "mtu")
with Cluster({"r1": 3, "r2": 1}) as c:
    c.start()
    edges = c.groups["r1"]
    load = Load(c)
    time.sleep(10)
    def shipper():
        took = wait(lambda: [(t, i) for i, n in enumerate(edges) for t in n.logged(r"(\S+ \S+) INFO Took a role role=shipper")], 30) or give_up("there is no shipper")
        return edges[max(took)[1]]
    victim = {"leader": lambda: c.leader("r1"), "shipper": shipper, "keeper": c.keeper,
              "region-etcd": lambda: c.etcd_leader("r1"), "center-etcd": lambda: c.etcd_leader("center")}[role]()
    strike = {"hung-reads": lambda: victim.delay(1_000_000, "pread64"), "slow-syncs": lambda: victim.delay(1500),
              "late-packets": lambda: victim.lag(1800, 5), "mtu": lambda: victim.filter("output", "meta length > 1000")}[fault]
    lift = (lambda: None) if CONTROL else strike()
    say(f"{victim} is the {role}, and has the fault {fault}")
    began, sent, going, call_age = time.time(), [], True, 0
    asked = next(n for n in c.centers if n is not victim)

    def calls():
        while going:
            client = span("web", "call", time.time(), 0.05, 3, root := span("web", "GET /", time.time() + 0.01, 0.1))
            c.send("r2", [root, client])
            load.deliver([span("ledger", "book", time.time() - 0.02, 0.01, 2, client)])
            sent.append(time.time())
            time.sleep(1)
    def joined():
        answer = c.get("edges", asked)
        return sum(e["calls"] for e in answer.get("edges") or [] if (e["caller"], e["callee"]) == ("web", "ledger")) if answer else 0
    def follow():
        global call_age
        shown = 0
        while going:
            at, shown = time.time(), max(shown, joined())
            call_age = max([call_age] + [round(at - t) for t in sent[shown:shown + 1]])
            time.sleep(2)
    threads = thread(calls), thread(follow)
    age = watch(c, load, victim, 220)
    acks = sorted([began, time.time()] + [at for _, at, n, code, _ in load.tries if at > began and code == 200 and n is not victim])
    pause = max(b - a for a, b in zip(acks, acks[1:]))
    going = False
    lift()
    [t.join() for t in threads]
    wrong = load.finish()
    whole = wait(lambda: joined() == len(sent), 120)
verdict(max(age, call_age) > 180 or pause > 15 or wrong or not whole, f"spans were up to {age} s old and calls {call_age} s, the sound edges acknowledged nothing for {pause:.0f} s, "
        f"{len(wrong)} windows have wrong counts, and {'all' if whole else 'not all'} calls show")
