#!/usr/bin/env python3
"""A center that is rebuilt from its bucket takes the newest version of its build, whatever version the lost group had.

The center is upgraded to the next release, which is today's source with test/testdata/next-release.patch. It then loses its disk.

  (default)  The upgrade was not finished, and the next release rebuilds. Right: the older build can still run the center.
  --older    The upgrade was finished, and the older build rebuilds. Right: it refuses to serve that history.
  --control  The center keeps its disk.

Needs Go, and the checkout that has $COLLECTOR_YAML.
"""
from lib import *

W, OLDER = 3, "--older" in sys.argv
checkout = os.path.dirname(os.environ["COLLECTOR_YAML"]) + "/.."
with Cluster({"r1": 1}, 1, W, 1, ["--bucket", S3.URL + "/history/tracefold"]) as c:
    source, later = c.dir + "/source", c.dir + "/next"
    os.mkdir(source)
    sh("cp", "-r", *(f"{checkout}/{part}" for part in ("go.mod", "go.sum", "cmd", "internal")), source)
    sh("git", "-C", source, "--git-dir", os.devnull, "apply", "--unidiff-zero", "--recount", "--ignore-whitespace", checkout + "/test/testdata/next-release.patch")
    sh("go", "build", "-C", source, "-trimpath", "-o", later, "./cmd/tracefold", timeout=1200)

    s3, center = S3(), c.centers[0]
    def restart(binary, wipe=False): return restart_center(c, lambda n: (setattr(n, "bin", binary), wipe and n.wipe()))
    c.start()
    restart(later) or give_up("the next release does not start")
    if OLDER:
        wait(lambda: "now at version" in center.tool("upgrade", "finish"), 60) or give_up("the upgrade was not finished")
    c.send("r1", [span("shop", "buy", time.time()) for _ in range(100)])
    c.applied(time.time() + 2 * W) and copied(c, time.time()) or give_up("no snapshot")
    if OLDER:
        serves = restart(BIN, wipe=not CONTROL) and wait(lambda: counted(c) == 100, 60)
        verdict(serves, f"the older build {'serves' if serves else 'refuses'} the history of a finished upgrade")
    restart(later, wipe=not CONTROL) and wait(lambda: counted(c) == 100, 60) or give_up("the center was not rebuilt")
    if restart(BIN):
        verdict(False, "the older build still runs")
    refusal = center.logged("the group has reached version.*") or give_up("the older build does not start, for another reason")
    verdict(True, f"the upgrade was finished unasked: {refusal[-1]}")
