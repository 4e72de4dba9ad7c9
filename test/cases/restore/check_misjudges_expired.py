"""`check` says that a promise was broken when models have merely expired, and the center says so with sums_only.

With --all the sums expire too: `check` then compares no count, prints "ok 1. counted once: spans and errors", and exits with 0.
With --control nothing expires.
"""
from lib import *

ALL = "--all" in sys.argv and not CONTROL
site = Site(1, {"r1": 1}, grace=20)
if not CONTROL:
    site.set("center-1", "retain_sums" if ALL else "retain_models", "10s")
site.start()
site.ready()
p = site.run("load", "--edge", "r1=" + site.hosts["r1-edge-1"], "--rate", "500", "--services", "24", "--duration", "10s", "--record", WORK + "/run.rec")
if p.returncode:
    harness(p.stdout)
site.settle()
time.sleep(40)
p = site.run("check", "--center", site.http("center-1"), WORK + "/run.rec")
say("\n".join(l for l in p.stdout.splitlines() if re.match("ok|none|FAIL|note|tracefold", l)))
verdict(p.returncode == 0 if ALL else "FAIL" in p.stdout, "`check` exits with %d, and has %d failures" % (p.returncode, p.stdout.count("FAIL")))
