"""Small models that 732badbd had spooled are lost with etcd's data, even after an upgrade (L100).

The center is down while a region of 732badbd spools some quiet windows. The region is upgraded, runs for a while, and then loses its etcd data.
With --control it keeps that.
"""
from lib import *

site = Site(1, {"r1": 3}, binary=old())
site.start()
site.ready()
site.settle()
site.stop(*site.centers())
sender = Sender(site, make=lambda: [span()], every=2)
time.sleep(20)
sender.stop()
time.sleep(25)  # until the segments have gone
site.stop(*site.edges(), sig=signal.SIGINT)
site.start(*site.edges(), binary=NEW)
site.ready(*site.edges())
time.sleep(15)
site.stop(*site.edges(), sig=signal.SIGKILL)
for n in [] if CONTROL else site.edges():
    shutil.rmtree(os.path.join(site.data(n), "coord/etcd"))
site.start(binary=NEW)
site.ready()
site.settle()
until("", lambda: count(site, "shop") >= len(sender.acked), 30, fatal=False)
verdict(*audit(site, sender))
