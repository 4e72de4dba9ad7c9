"""A region takes a steady load, and floods of two to four times as much. Each phase is TIMES:MINUTES, such as 1:3 4:10 1:4.

It writes each whole minute to minutes.jsonl, which `go run ./bench/curve -goodput` draws.
"""
import collections, glob, json, os, signal, sys, time
from hosts import RECOVERY, Site, arguments, say, unix


def options(p):
    p.add_argument("--rate", type=int, default=300_000, help="the steady spans a second")
    p.add_argument("--services", type=int, default=1260)
    p.add_argument("--variant", default="reference")
    p.add_argument("--seed", type=int, default=1)
    p.add_argument("--retry-for", default="5m", help="1s makes senders that give up")
    p.add_argument("--processes", type=int, default=1, help="for each steady load's worth, as one generates its traffic on one core")
    p.add_argument("--in-flight", type=int, default=2048, help="the unanswered requests of each sender")
    p.add_argument("--profiles", action="store_true", help="multiply the profiles too")
    p.add_argument("--disk-gib", type=int, default=24, help="of each edge")
    p.add_argument("phases", nargs="+", type=lambda text: tuple(map(int, text.split(":"))))


def send(site, name, until, rate, seed, *flags):
    a = site.args
    return site.spawn(name, [*site.senders.enter, a.tracefold, "load", *(f"--edge=r1={n.ip}" for n in site.edges), "--token", site.token("ingest-r1"), "--ca", site.ca,
                             f"--duration={until - time.time():.0f}s", "--seconds", "--json", f"--record={site.out}/{name}.rec", f"--rate={rate}", f"--seed={seed}",
                             f"--services={a.services}", f"--variant={a.variant}", f"--retry-for={a.retry_for}", f"--in-flight={a.in_flight}", *flags])


def start_part(site, name, part, until):
    """Starts one steady load's worth. All parts are of one topology. Only the first uses gzip, which takes senders most of their cores."""
    a = site.args
    most = max(times for times, _ in a.phases)
    senders = [send(site, f"{name}-{i}", until, most * a.rate, a.seed, f"--parts={most * a.processes}", f"--part={part * a.processes + i}",
                    "--no-profiles", "--compression", "snappy" if part else "gzip") for i in range(a.processes)]
    return senders + [send(site, name + "-profiles", until, 1, a.seed + 1 + part)] if a.profiles or not part else senders


def cpu_seconds(node):
    fields = open(f"/proc/{node.process.pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mib(node):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{node.process.pid}/status") if line.startswith("VmHWM"))


def taken(site, start):
    seconds = (json.loads(line) for log in glob.glob(site.out + "/load*.log") for line in open(log) if line.startswith('{"end"') and line.endswith("\n"))
    return sum(s["spans"] for s in seconds if start < unix(s["end"]) - 0.5 <= start + 60) // 60


def run(site, start):
    """Returns each minute's start, its phase, how many times the steady load was offered, and the spans a second that were taken."""
    a, minutes = site.args, []
    senders = start_part(site, "load", 0, start + 60 * sum(length for _, length in a.phases))
    for phase, (times, length) in enumerate(a.phases):
        floods = [p for part in range(1, times) for p in start_part(site, f"load{phase}-{part}", part, start + 60 * length)]
        for _ in range(length):
            whole, before = time.time() < start + 2, [cpu_seconds(n) for n in site.edges]
            time.sleep(start + 60.2 - time.time())
            if whole:
                minutes.append((start, phase, times, taken(site, start)))
                row = dict(offered=times * a.rate, taken=minutes[-1][-1], retry_for=a.retry_for, mib=[peak_mib(n) for n in site.edges],
                           cores=[round((cpu_seconds(n) - was) / 60, 2) for n, was in zip(site.edges, before)])
                print(json.dumps(row), file=open(site.out + "/minutes.jsonl", "a"))
                say(row)
            start += 60
        for p in floods + senders * (phase == len(a.phases) - 1 and times > 1):  # with what they have queued
            p.send_signal(signal.SIGINT)
        senders += floods
    for p in senders:
        p.wait()
    return minutes


def light_services(site, start):
    """Those with under half of the mean of spans, at the steady load."""
    spans = collections.Counter()
    for op in json.loads(site.get(site.centers[0], f"/tracefold/v1/operations?from={start:.0f}&to={start + 60:.0f}", "query"))["operations"]:
        spans[op["service"]] += op["count"]
    return {service for service, n in spans.items() if n < spans.total() / len(spans) / 2}


def judge(site, minutes):
    failed = ["check"] * bool(site.check(f"--max-age={RECOVERY}s", "--export-spans=0"))
    failed += [f"the memory of {n.name}" for n, cores in zip(site.edges, site.args.cores) if peak_mib(n) > 2048 * len(cores.split(","))]
    for start, phase, times, spans in minutes:
        second = [m[-1] for m in minutes if m[1] == phase and m[0] < start][1:2]
        if spans < site.args.rate * (1 if times > 1 else 0.97) or second and abs(spans / second[0] - 1) > 0.1:
            failed.append("the goodput at " + time.strftime("%H:%M", time.gmtime(start)))
    light = light_services(site, minutes[0][0])
    for w in site.windows():
        flags = w.get("coarsened_services") or []
        near_flood = any(times > 1 and -60 <= unix(w["start"]) - start <= 120 for start, _, times, _ in minutes)  # the window before one is sealed in it
        if flags and not near_flood or any(s["service"] in light and any("attribute" in what for what in s["gave_up"]) for s in flags):
            failed.append("the flags of " + w["start"])
    return failed


args = arguments(__doc__, options)
with Site(args, centers=1, disk=args.disk_gib << 30) as site:
    site.watch()
    failed = judge(site, run(site, (time.time() + 10) // 60 * 60))
    say("failed:" if failed else "passed", *failed)
sys.exit(bool(failed))
