"""Once a group's first voters are gone, a node that `init` adds never joins, and is told to wait for machines that were forgotten.

A center of one node moves to another machine as the manual says. Then `init` adds a third. Its file lists only the first node.
`init` gives no warning, and no file that it lists to copy again helps. An `init` that refuses is a right outcome too.

With --control the first node stays up, as an ordinary one.
"""
from lib import *

site = Site(1, {"r1": 1})
site.start()
site.ready()

def command(*args):
    until(str(args), lambda: site.run(*args, "--config", site.config("center-2")).returncode == 0)

site.init(2, {"r1": 1})
site.start("center-2")
site.ready()
command("voters", "add", "center-2")
command("voters", "remove", "center-1")
if not CONTROL:
    command("drain", "center-1")
    time.sleep(15)  # enough for its few files
    site.stop("center-1")
    command("forget", "center-1")
p = site.run("init", "--dir", site.dir, "--center", "127.0.1.1,127.0.1.2,127.0.1.3", "--region", "r1=127.0.2.1")
say(p.stdout)
if p.returncode:
    verdict(False, "`init` refuses")
site.hosts["center-3"] = "127.0.1.3"
site.start("center-3")
joined = site.ready("center-3", seconds=60, fatal=False)
verdict(not joined, "the new node's /readyz: %s %s" % request(site.http("center-3"), "/readyz"))
