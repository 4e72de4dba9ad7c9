"""D680: when etcd stalls for a few seconds and all leases end together, no edge may lose its shards, and no window may be marked.

All voters of a region of 24 edges are paused for 5 s, three times: early in a window, across a seal, and just after one.
--edges, --rate and --pause change the figures. It takes five minutes.
"""
import signal, subprocess, time
from lib import BIN, CONTROL, Cluster, clock, give_up, option, say, unix, verdict, wait

WINDOW, GRACE, PAUSE = 30, 10, option("--pause", 5)

with Cluster(edges=option("--edges", 24), window=WINDOW, grace=GRACE) as c:
    for n in c.edges:
        n.set("recall_bytes", "16MiB")  # all share one disk
    c.start()
    logged = lambda text: sum(len(n.logged(text)) for n in c.edges)
    voters = [n for n in c.edges if n.metric("etcd_server_has_leader")]
    record = c.dir + "/load.rec"
    load = subprocess.Popen([BIN, "load", *(f"--edge=r1={n.ip}" for n in c.edges), f"--rate={option('--rate', 10000)}", "--services=200", "--seed=1",
                             f"--duration={7 * WINDOW}s", "--retry-for=5m", "--record=" + record], stdout=subprocess.DEVNULL)
    try:
        began = time.time() // WINDOW * WINDOW + 2 * WINDOW
        time.sleep(began - time.time())
        moves = logged("Giving partitions|Moving partitions")
        for at in () if CONTROL else (2, WINDOW + GRACE - 2, 3 * WINDOW + GRACE + 0.5):
            time.sleep(began + at - time.time())
            for n in voters:
                n.signal(signal.SIGSTOP)
            time.sleep(PAUSE)
            for n in voters:
                n.signal(signal.SIGCONT)
        load.wait(10 * WINDOW) == 0 or give_up("the load failed")
    finally:
        load.kill()
    last, moves = time.time(), logged("Giving partitions|Moving partitions") - moves
    wait(lambda: any(w["state"] == "applied" and unix(w["end"]) > last for w in c.get("windows").get("windows", [])), 180)

    flagged = 0
    for w in c.get("windows")["windows"]:
        if began <= unix(w["start"]) < last:
            say(f"window {clock(unix(w['start']))}: {w['state']}, {w.get('spans', 0)} spans", w.get("incomplete") or "", "coarsened" * bool(w.get("coarsened")))
            flagged += bool(w["state"] != "applied" or w.get("incomplete") or w.get("coarsened"))
    lost, skips = logged("lost its lease"), logged("Carrying on without")
    CONTROL or lost > len(c.edges) / 2 or give_up(f"only {lost} leases were lost")
    check = subprocess.run([BIN, "check", f"--center=http://{c.centers[0].ip}:7400", "--max-error=0.011", "--max-age=180s", record])
    verdict(moves or skips or flagged or check.returncode,
            f"{lost} leases were lost, partitions moved {moves} times, {skips} ranges were skipped and {flagged} windows are flagged; check ended with {check.returncode}")
