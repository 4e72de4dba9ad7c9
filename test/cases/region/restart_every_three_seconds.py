"""D15: a region of 24 edges must commit every window while one edge restarts every 3 s, and take its whole load a minute after the last.

The edges are killed in turn, voters and leader too, for five minutes. Each starts again at once. Windows and the grace are the defaults.
--term stops them with SIGTERM instead. --random picks any edge each time. --edges, --rate and --services set the size. It takes ten minutes.
"""
import json, random, signal, subprocess, sys, time
from lib import BIN, CONTROL, Cluster, clock, give_up, option, say, thread, unix, verdict, wait

RATE, SECONDS, WINDOW, GRACE = option("--rate", 20000), option("--seconds", 300), 60, 20
BEFORE, AFTER = 40, 120  # of load without restarts


def restart(node):
    node.stop(signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
    node.start()
    restarting.discard(node)


with Cluster(edges=option("--edges", 24), window=WINDOW, grace=GRACE) as c:
    for n in c.edges:
        n.set("recall_bytes", "16MiB")  # all share one disk
    c.start()
    record, restarting, restarts, rng = c.dir + "/load.rec", set(), 0, random.Random(option("--seed", 1))
    with open(c.dir + "/load.json", "w") as out:
        load = subprocess.Popen([BIN, "load", *(f"--edge=r1={n.ip}" for n in c.edges), f"--rate={RATE}", f"--services={option('--services', 200)}", f"--seed={option('--seed', 1)}",
                                 f"--duration={BEFORE + SECONDS + AFTER}s", "--retry-for=5m", "--seconds", "--json", "--record=" + record], stdout=out)
    try:
        time.sleep(BEFORE)
        began = time.time()
        for i in range(SECONDS // 3):
            time.sleep(max(began + 3 * i - time.time(), 0))
            node = rng.choice(c.edges) if "--random" in sys.argv else c.edges[i % len(c.edges)]
            if node not in restarting and not CONTROL:
                restarting.add(node)
                restarts += 1
                thread(restart, node)
        ended = time.time()
        load.wait(AFTER + 300) == 0 or give_up("the load failed")
    finally:
        load.kill()
    last = time.time()
    wait(lambda: any(w["state"] == "applied" and unix(w["end"]) > last for w in c.get("windows").get("windows", [])), 300)

    late = []
    for w in c.get("windows")["windows"]:
        if unix(w["start"]) < last:
            waited = unix(w["applied_at"]) - unix(w["end"]) - GRACE if w["state"] == "applied" else float("inf")
            say(f"window {clock(unix(w['start']))}: {w.get('spans', 0)} spans, at the center {waited:.0f} s after its seal", w.get("incomplete") or "", "coarsened" * bool(w.get("coarsened")))
            late += [w["start"]] * (waited > WINDOW)
    seconds = [json.loads(line) for line in open(c.dir + "/load.json")][:-1]
    taken = lambda start, end: sum(s["spans"] for s in seconds if start < unix(s["end"]) <= end) / (end - start)
    before, after = taken(began - 30, began), taken(ended + 60, ended + AFTER - 10)
    say(f"{restarts} restarts from {clock(began)} to {clock(ended)}; spans a second: {before:.0f} before, {taken(began, ended):.0f} meanwhile, {after:.0f} from a minute after")
    check = subprocess.run([BIN, "check", f"--center=http://{c.centers[0].ip}:7400", "--max-error=0.011", "--max-age=180s", record])
    verdict(late or after < 0.95 * RATE or check.returncode, f"{len(late)} windows came over a window after their seal; check ended with {check.returncode}")
