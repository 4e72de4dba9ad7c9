"""One edge of a region dies at peak load, and is back 90 s later: the leader 5 s before a seal, or a follower 2 s after one. It takes six minutes.

Data must be at most 120 s old, nothing refused or flagged, and acknowledgement p99 at the live nodes at most 250 ms.
"""
import json, sys, time
from hosts import Site, arguments, say

OLDEST, SLOWEST = 120, 250e6  # seconds, and nanoseconds
SEAL = 20  # seconds into each minute


def options(p):
    p.add_argument("--rate", type=int, default=500_000)
    p.add_argument("--variant", default="reference")
    p.add_argument("--seed", type=int, default=1)
    p.add_argument("victim", choices=["leader", "follower"])


def until(moment):
    time.sleep(max(0, moment - time.time()))


args = arguments(__doc__, options)
with Site(args, centers=1, disk=24 << 30) as site:
    site.watch()
    seal = (time.time() + 25) // 60 * 60 + 120 + SEAL
    death, end = seal + (-5 if args.victim == "leader" else 2), seal + 150
    senders = site.load("load", round(end - time.time()), 2, f"--rate={args.rate}", f"--seed={args.seed}", f"--variant={args.variant}")
    until(death - 3)
    leader = json.loads(site.get(site.edges[0], "/tracefold/v1/status"))["leader"]
    victim = next(n for n in site.edges if (n.name == leader) == (args.victim == "leader"))
    senders += site.load("live", 63, 1, "--rate=10000", "--services=50", f"--seed={args.seed + 1}", "--no-profiles", "--json", edges=[n for n in site.edges if n is not victim])
    until(death)
    say(victim.name, "dies")
    site.power([victim], 90)
    failed = [f"sender {i + 1}" for i, sender in enumerate(senders) if sender.wait()]
    p99 = json.loads(open(site.out + "/live0.log").readlines()[-1])["ack_p99_ns"]
    say(f"acknowledgement p99 at the live nodes: {p99 / 1e6:.0f} ms")
    failed += ["acknowledgements"] * (p99 > SLOWEST)
    failed += ["check"] * bool(site.check(f"--max-age={OLDEST}s", "--deny-coarsened", "--export-spans=0"))
    failed += ["the marks of " + w["start"] for w in site.windows() if w.get("incomplete")]
    say("failed:" if failed else "passed", *failed)
sys.exit(bool(failed))
