"""`init` gives a new edge the settings of a node that was written off, so a dropped key is stored, shipped and served again.

Edge 1 of four dies and is written off as the manual says. Later the operator adds user.email to drop_keys, by editing the node.yaml
of every edge of the region, in init's directory. Later still, `init` adds an edge. It demands that the dead host stays in the list,
and copies that node's file, against the three live ones. Nothing warns.

With --control the dead edge is the second.
"""
from lib import *

site = Site(1, {"r1": 4})
site.start()
site.ready()
dead = "r1-edge-2" if CONTROL else "r1-edge-1"
site.stop(dead, sig=signal.SIGKILL)
for args in ("voters", "remove", dead), ("voters", "add", "r1-edge-4"), ("forget", dead):
    until(str(args), lambda: site.run(*args, "--config", site.config("r1-edge-3")).returncode == 0)
del site.hosts[dead]
for e in site.edges():
    site.set(e, "drop_keys", "[user.email]")
    site.stop(e, sig=signal.SIGINT)
    site.start(e)
    site.ready(e)
say(site.init(1, {"r1": 5}))
del site.hosts[dead]
site.start("r1-edge-5")
site.ready()
say("the new edge's file has drop_keys:", "user.email" in open(site.config("r1-edge-5")).read())
one = span(attrs={"user.email": "ada@example.net"})
until("an acknowledgement", lambda: request(site.http("r1-edge-5"), "/v1/traces", otlp("shop", [one]))[0] == 200)
time.sleep(1)
stored = subprocess.run(["grep", "-rl", "ada@example.net", site.dir], capture_output=True, text=True).stdout.split()
say("files with the value:", [os.path.relpath(f, site.dir) for f in stored])
served = False
for e in site.edges()[:-1] * 3:  # ordinary restarts, until the new edge ships
    site.stop(e, sig=signal.SIGINT)
    time.sleep(2)
    site.start(e)
    site.ready(e)
    site.settle()
    if site.get("regions")["regions"][0]["heartbeat"]["status"]["shipper"] == "r1-edge-5":
        break
served = b"ada@example.net" in request(site.http("center-1"), "/tracefold/v1/real/traces/" + one["traceId"], timeout=20)[1]
verdict(bool(stored) or served, "the dropped value is in %d files; the center serves it: %s" % (len(stored), served))
