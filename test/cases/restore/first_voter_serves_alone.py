#!/usr/bin/env python3
"""A center grows from one node to three. All stop, and the first loses its disk and starts before the others.

M8: its file lists only itself as a voter, so it starts a new, empty center and answers from that.
It keeps its first node.yaml. With --one-by-one the center grows by two runs of `init`, and the machine is replaced from the directory that those left.

Right: it is not ready until the others run, and then has every count.
--control gives it a file that lists all three voters.
"""
from lib import *

ONE_BY_ONE = "--one-by-one" in sys.argv
site = Site(1, {"r1": 1})
first = open(site.config("center-1")).read()
site.start()
site.ready()
if ONE_BY_ONE:
    site.init(2, {"r1": 1})
site.init(3, {"r1": 1})
if not ONE_BY_ONE:
    open(site.config("center-1"), "w").write(first)
site.start("center-2", "center-3")
until("three voters", lambda: site.run("voters", "--config", site.config("center-2")).stdout.count("center-") == 3, 90)
site.ready()
sender = Sender(site)
time.sleep(site.window)
sender.stop()
site.settle()
site.stop(*site.centers())
shutil.rmtree(site.data("center-1"))
if ONE_BY_ONE:
    shutil.rmtree(os.path.join(site.dir, "center-1", "known"), ignore_errors=True)
if CONTROL:
    site.set("center-1", "voters", site.voters(site.centers()))
site.start("center-1")
alone = site.ready("center-1", seconds=15, fatal=False)
say("center-1 says:", request(site.http("center-1"), "/readyz")[1].decode().strip())
site.start("center-2", "center-3")
site.ready()
wrong, _ = audit(site, sender)
verdict(alone or wrong, "it served alone" if alone else "it waited for the others")
