"""Twenty minutes of faults, drawn from a seed, on two regions and a center under load. See docs/reference/faults.md.

It needs root, `weed` and `prometheus`, about 5 cores and 20 GB of memory, and gives its verdict after about 26 minutes.
"""
import argparse, datetime, glob, json, os, random, subprocess, sys, time
from dataclasses import dataclass
from multiprocessing.pool import ThreadPool
from fleet import MEMORY_MIB, PAGER, PROMETHEUS, REGIONS, Fleet
from hosts import RECOVERY, isolate, say, unix

SECONDS, FIRST_FAULT = 1200, 65
LAST_FAULT = SECONDS - RECOVERY - 20
RATE, FLOOD_RATE, SERVICES = 10_000, 150_000, 200


@dataclass
class Fault:
    kind: str
    whom: str  # a role, "any", "all" or "half"
    seconds: int
    rest: int
    order: list[int]  # of the group's nodes: the first are struck

    def takes(self) -> int:
        return self.rest + (14 * (len(self.order) // 2 + 2) if self.kind == "roll" else self.seconds)


EDGE_FAULTS = "kill leader, pause leader, cut shipper, power any, wipe any, old_disk any, power all, split half, roll all, roll all"
DECKS = dict(r1=EDGE_FAULTS + ", flood any", r2=EDGE_FAULTS + ", slow any",
             center="kill receiver, pause receiver, cut any, power any, wipe any, old_disk any, power all, split half, roll all, roll all, bucket all, prometheus all")
FILLERS = "kill any, pause any, cut any, power any, pause all, kill all"
LENGTHS = dict(flood=(100, 120), slow=(100, 120), link=(20, 100), bucket=(30, 70), prometheus=(30, 70))


def plan(seed: int, group: str, size: int) -> list[Fault]:
    """Every fault of the group's deck once, and further ones while there is time, in a random order."""
    draw = random.Random(f"{seed} {group}")

    def fault(card: str) -> Fault:
        kind, whom = card.split()
        # The promises cover one lost disk at a time, so its copies get time to be replaced.
        rest = draw.randint(100, 300) if kind == "link" else 60 if kind in ("wipe", "old_disk") else draw.randint(10, 45)
        return Fault(kind, whom, draw.randint(*LENGTHS.get(kind, (6, 35))), rest, draw.sample(range(size), size))

    faults = [fault(card) for card in DECKS[group].split(", ")] if group in DECKS else []
    while True:
        more = fault(draw.choice(FILLERS.split(", ")) if group in DECKS else "link all")
        if FIRST_FAULT + sum(f.takes() for f in faults + [more]) > LAST_FAULT - 40:  # power cuts and restarts take some time too
            break
        faults.append(more)
    draw.shuffle(faults)
    while any(f.kind == "roll" for f in faults[-3:]):  # so that faults follow the upgrade too
        draw.shuffle(faults)
    return faults


def load(site: Fleet, name: str, regions: list[str], seconds: int, *flags: str) -> list[subprocess.Popen]:
    """One process for each region, since each has its own token. r1 gets no profiles, which would take most of its slowed shards."""
    return [site.spawn(f"{name}-{r}", [*site.senders.enter, site.args.tracefold, "load", *(f"--edge={r}={n.ip}" for n in site.groups[r]), f"--regions={len(regions)}",
                                       "--token", site.token("ingest-" + r), "--ca", site.ca, f"--services={SERVICES}", f"--duration={seconds}s", "--seconds",
                                       f"--record={site.out}/{name}-{r}.rec", *flags, *["--no-profiles"] * (r == "r1")]) for r in regions]


def harass(site: Fleet, began: float, name: str, senders: list[subprocess.Popen]) -> float:
    """Runs one plan, and returns when its last fault ended."""
    group = name.removeprefix("link ")
    nodes, ended = site.groups[group], began
    time.sleep(FIRST_FAULT)
    for f in plan(site.args.seed, name, len(nodes)):
        if time.time() + f.takes() - f.rest > began + LAST_FAULT:
            say("no time is left for", name, f.kind)
            continue
        if f.kind != "link":
            site.supervise(nodes)
        drawn = [nodes[i] for i in f.order]
        struck = {"all": drawn, "half": drawn[:len(drawn) // 2], "any": drawn[:1]}.get(f.whom) or [site.holder(group, f.whom) or drawn[0]]
        say(name, f.kind, f.whom, *(n.name for n in struck if f.whom != "all"), f"for {f.seconds} s")
        if f.kind == "flood":  # and one edge dies in the midst of it
            senders += load(site, "flood", [group], f.seconds, f"--rate={FLOOD_RATE}", f"--seed={site.args.seed + 1}", "--variant=hot", "--retry-for=5s")
            time.sleep(f.seconds - 40)
            site.kill(struck, 15)
            time.sleep(25)
        elif f.kind in ("bucket", "prometheus"):
            site.cut([getattr(site, f.kind)], f.seconds)
        else:
            getattr(site, f.kind)(struck, f.seconds)
        ended = time.time()
        time.sleep(f.rest)
    return ended


def judge_windows(site: Fleet, last_fault: float) -> None:
    for w in site.ask("windows")["windows"]:
        if w["state"] == "applied":
            age = unix(w["applied_at"]) - unix(w["start"])
            say(w["region"], w["start"], f"{w['spans']} spans, {w['model_bytes'] / 1e6:.1f} MB, {age:.0f} s old", w["incomplete"])
            if age > RECOVERY and unix(w["applied_at"]) > last_fault + RECOVERY:
                site.fail(f"the age of {w['region']} {w['start']}")


def judge_rebuild(site: Fleet) -> None:
    """Takes every disk from the center. What it had applied before its last snapshot must come back from the bucket, and no later window may be short."""
    def answers(windows: list[dict]) -> dict:
        return {(w["region"], w["start"]): site.ask(f"operations?region={w['region']}&from={w['start']}&to={w['end']}") for w in windows}

    copied = unix(site.ask("bucket")["bucket"]["copied_at"])
    windows = [w for w in site.ask("windows")["windows"] if w["state"] == "applied" and w["spans"]]
    before = answers(windows)
    site.wipe(site.centers, 0)
    if not site.ready(site.centers):
        return site.fail("the center was not rebuilt from its bucket")
    after, same = answers(windows), 0
    for w in windows:
        old, new = (a[w["region"], w["start"]] for a in (before, after))
        if "operations" in old and old["operations"] == new.get("operations"):
            same += 1
        elif not new.get("gaps") and not new.get("incomplete") or unix(w["applied_at"]) < copied - 120:  # late spans of the last snapshots' windows may be lost
            site.fail(f"after the rebuild, {w['region']} {w['start']} has {len(new.get('operations', []))} operations, and the gaps {new.get('gaps')}")
    say(f"after the rebuild, {same} of {len(windows)} windows have the same operations")


def report_edges(site: Fleet) -> None:
    for n in site.edges:
        samples = [json.loads(line) for line in open(f"{site.out}/{n.name}.jsonl")]
        most = {key: max(float(s.get(key, 0)) for s in samples) for key in ("mib", "disk_mib", "tracefold_edge_spared", "tracefold_shard_counted_only_spans_total")}
        say(n.name, "at most:", most)
        if most["mib"] > MEMORY_MIB:
            site.fail(f"{n.name} took {most['mib']} MiB")


def run(site: Fleet) -> None:
    site.watch()
    began, args = time.time(), site.args
    clients = [*(f"--edge={r}={n.ip}" for r in REGIONS for n in site.groups[r]), *(f"--center={n.ip}:7400" for n in site.centers), "--ca", site.ca,
               *(f"--ingest-token={r}=" + site.token("ingest-" + r) for r in REGIONS), "--query-token=" + site.token("query")]
    senders = load(site, "load", list(REGIONS), SECONDS, f"--rate={RATE}", f"--seed={args.seed}", "--variant=fleet", "--retry-for=15m")
    audit = site.spawn("audit", [*site.senders.enter, args.audit, "run", "--save-only", *clients, f"--duration={SECONDS}s", f"--record={site.out}/audit.json.gz"])
    probe = site.spawn("probe", [*site.senders.enter, sys.executable, sys.path[0] + "/probe.py", *clients, f"--duration={SECONDS}", f"--record={site.out}/probe.json",
                                 f"--prometheus={PROMETHEUS}", f"--pager={PAGER}"])
    plans = [*DECKS, *("link " + r for r in REGIONS)]
    last_fault = max(ThreadPool(len(plans)).starmap(harass, [(site, began, name, senders) for name in plans], chunksize=1))
    site.supervise(site.edges + site.centers)
    say("the last fault ended at", ended := datetime.datetime.fromtimestamp(last_fault, datetime.timezone.utc).isoformat())
    for sender in senders:
        if sender.wait():
            site.fail("a load failed")
    judges = {}
    judges["check"] = site.spawn("check", [args.tracefold, "check", "--center", site.centers[0].url, "--token", site.token("query"), "--ca", site.ca, "--other-senders",
                                           "--max-error=0.011", "--max-age=1h", "--export-spans=100000", *glob.glob(site.out + "/*.rec")])  # judge_windows judges age
    probe.wait()
    judges["verdict"] = site.spawn("verdict", [sys.executable, sys.path[0] + "/verdict.py", site.out + "/probe.json", *glob.glob(site.out + "/rolls.jsonl")])
    audit.wait()
    judges["judge"] = site.spawn("judge", [args.audit, "judge", "--last-fault", ended, site.out + "/audit.json.gz"])
    judges["check"].wait()
    site.supervise(site.edges + site.centers)
    judge_windows(site, last_fault)
    report_edges(site)
    for group, nodes in site.groups.items() if args.next else ():
        say(group, status := site.upgrade(nodes[0], "status").stdout)
        if "is at version 2" not in status:
            site.fail(f"{group} did not finish its upgrade")
    if args.hold:
        say("holding for", args.hold, "s")
        time.sleep(args.hold)
    judge_rebuild(site)
    for name, judge in judges.items():
        if judge.wait():
            site.fail(f"see {name}.log")


def main() -> None:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    p.add_argument("--seed", required=True, type=int, help="decides the faults and the load")
    p.add_argument("--tracefold", required=True, type=os.path.abspath, help="the binary")
    p.add_argument("--next", type=os.path.abspath, help="a build with the next group version, to which the rolling restarts upgrade")
    p.add_argument("--audit", required=True, type=os.path.abspath, help="the binary of test/audit/cmd")
    p.add_argument("--out", required=True, type=os.path.abspath, help="a new folder for logs and records")
    p.add_argument("--hold", type=int, default=0, help="seconds for which the nodes stay up after the verdicts, to look into a failure")
    with Fleet(isolate(p.parse_args()), centers=3, disk=6 << 30) as site:
        run(site)
        say("FAILED: " + "; ".join(site.failed) if site.failed else "passed")
    sys.exit(bool(site.failed))


if __name__ == "__main__":
    main()
