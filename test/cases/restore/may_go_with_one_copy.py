"""`drain` says that nodes may go while their data has only one other copy, so the loss of one disk then loses confirmed history.

Two of a center's three nodes are replaced as the manual says: `drain` is repeated until it says that they may go. They are stopped and
forgotten, and the third old node loses its disk. To keep this small, each old node's peer port sends 1 Mbit/s, and the history is about 4 MB.

Right: every confirmed span still counts.
--control waits another 100 s before the stop. It needs `tc`.
"""
from lib import *

site = Site(3, {"r1": 1}, window=1, grace=1)
site.start()
site.ready()
names = ["GET /%032x" % random.getrandbits(128) for _ in range(3000)]
sender = Sender(site, every=0.1, make=lambda: [span(n, ms=random.uniform(1, 900)) for n in random.sample(names, 400)])
until("enough history", lambda: int(subprocess.run(["du", "-sb", site.data("center-1") + "/store"], capture_output=True).stdout.split()[0]) > 4e6, 150)
sender.stop()
site.settle()
site.stop("r1-edge-1", sig=signal.SIGINT)
site.init(5, {"r1": 1})
leaving, last, new = site.centers()[:2], "center-3", site.centers()[3:]
site.start(*new)
site.ready(*new)
for n, gone in zip(new, leaving):
    tool(site, last, "voters", "add", n)
    tool(site, last, "voters", "remove", gone)

def run(line):
    if subprocess.run(line.split()).returncode:
        harness("cannot slow the network")

run("ip link set lo mtu 1500")
run("tc qdisc add dev lo root handle 1: htb")
for i in (1, 2, 3):
    run("tc class add dev lo parent 1: classid 1:%d htb rate 1mbit" % i)
    run("tc filter add dev lo parent 1: protocol ip u32 match ip src 127.0.1.%d match ip sport 7401 0xffff flowid 1:%d" % (i, i))
until("leave to go", lambda: all(["may go" in tool(site, new[0], "drain", n) for n in leaving]) or time.sleep(3), 300)
if CONTROL:
    time.sleep(100)
site.stop(*leaving, sig=signal.SIGINT)
for n in leaving:
    tool(site, new[0], "forget", n)
    del site.hosts[n]
site.stop(last, sig=signal.SIGKILL)
run("tc qdisc del dev lo root")
wipe(site, [last])
site.start(last)
site.ready(*site.centers())
until("", lambda: count(site, "shop") == len(sender.acked), 30, fatal=False)
got, lost = count(site, "shop"), sum(w["state"] == "lost" for w in site.windows())
verdict(got != len(sender.acked), "of %d confirmed spans, %d count after the loss of one disk, and %d windows are lost" % (len(sender.acked), got, lost))
