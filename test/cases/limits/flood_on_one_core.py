#!/usr/bin/env python3
"""An edge of one core and 2 GiB carries 60,000 spans/s, and is offered six times that for four minutes, by senders that retry.

It takes 11 minutes, 4 GB of disk and five idle cores. The edge is pinned to the last of them.

Right: every minute of the flood takes at least the steady load, no window is over three minutes old, the edge refuses nothing
in the fifth minute after the flood, and every acknowledged span counts once.
--flat also wants each minute to take 90% of the capacity: the rate that would fill the core at the steady load's cost, or that fits the memory.
--control has no flood.
"""
import datetime
from lib import *

STEADY, FITS, FLOOD, AFTER = 60_000, 147_000, 4, 5
TF = os.environ["TRACEFOLD"]
*others, core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
def unix(text): return datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp()

with Cluster(window=60, grace=20, flags=["--disk-bytes=12GiB", "--centers=1"]) as c:
    edge = next(n for n in c.nodes if n["role"] == "edge")
    os.kill(edge["pid"], signal.SIGKILL)
    time.sleep(2)
    c.restarted.append(subprocess.Popen(["taskset", "-c", str(core), *edge["command"]], stdout=subprocess.DEVNULL, stderr=open(edge["log"], "a")))
    edge["pid"] = c.restarted[-1].pid
    while http(c.edge() + "/readyz")[0] != 200 and not c.dead(): time.sleep(0.3)

    def load(part, seconds):
        c.restarted.append(subprocess.Popen([TF, "load", "--cluster", c.dir + "/cluster.json", "--record", "%s/%d.rec" % (c.dir, part), *(
            "--services=400 --no-profiles --retry-for=5m --compression=snappy --rate=%d --duration=%ds --parts=%d --part=%d"
            % (6 * STEADY, seconds, 2 if part == 1 else 6, part)).split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        return c.restarted[-1]

    def counters():
        metrics = dict(line.rsplit(" ", 1) for line in http(c.edge() + "/metrics")[1].decode().splitlines() if line[0] != "#")
        return [float(metrics[name]) for name in ("tracefold_intake_spans_total", 'tracefold_intake_refused_total{reason="unavailable"}', "process_cpu_seconds_total")]

    def minute():
        before = counters()
        time.sleep(60)
        spans, refused, cpu = [(b - a) / 60 for a, b in zip(before, counters())]
        print(time.strftime("%T"), "took %d spans and refused %d requests a second, with %.2f of its core" % (spans, refused, cpu), flush=True)
        return spans, refused, cpu

    steady = load(0, 3600)
    time.sleep(20)
    _, refused, cpu = minute()
    if refused: sys.exit("this machine cannot carry the steady load")
    capacity = min(STEADY / cpu, FITS)
    floods = [] if CONTROL else [load(part, 60 * FLOOD) for part in (1, 2, 4)]
    least = min(minute()[0] for _ in range(FLOOD))
    for p in floods: p.send_signal(signal.SIGINT)
    refused = [minute()[1] for _ in range(AFTER)][-1]
    steady.send_signal(signal.SIGINT)
    for p in [steady, *floods]: p.wait()
    records = [os.path.join(c.dir, name) for name in os.listdir(c.dir) if name.endswith(".rec")]
    check = subprocess.run([TF, "check", "--center", c.center, "--max-error=0.011", "--max-age=180s", "--export-spans=0", "--wait=4m", *records])
    print("the windows' ages:", [round(unix(w["applied_at"]) - unix(w["start"])) for w in c.api("windows")["windows"] if w["applied_at"]], "; peak MiB:", c.peaks())
    floor = 0.9 * capacity if "--flat" in sys.argv and not CONTROL else 0.98 * STEADY
    verdict(["a minute of the flood took %d spans/s, of a capacity of %d" % (least, capacity)] * (least < floor) +
            ["it still refuses requests"] * (refused > 0) + ["the check failed"] * bool(check.returncode))
