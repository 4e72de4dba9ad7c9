"""A machine that was replaced boots again, and from then on it and its replacement throw each other out of the group.

The hosts have names, and `init` was given --listen 0.0.0.0, as the manual advises for Debian. Edge 2 dies, its name is pointed at a new
machine, and that starts with the old one's directory from `init`. Later the old machine is mended, and its enabled unit starts.
Nobody can reach it by the name, but it calls the others. With --control it stays off.
"""
from hosts import *

n = "r1-edge-2"
site = Hosts(1, 3, flags=["--listen", "0.0.0.0"])
site.start()
site.ready()
sender = Sender(site)
site.settle()
site.stop(n, sig=signal.SIGKILL)
old = site.machines[n]
os.rename(site.dir + "/" + n, WORK + "/old")
shutil.copytree(WORK + "/old", site.dir + "/" + n, ignore=shutil.ignore_patterns("data"))
site.new_machine(n)
site.start(n)
site.ready()
site.settle()
before, process, ready = len(site.log(n)), None, []
for _ in range(40):
    if not CONTROL and (not process or process.poll() is not None):
        process = site.launch(n, old, WORK + "/old/node.yaml", "old")
    time.sleep(2)
    ready.append(site.is_ready(n))
sender.stop()
site.settle()
audit(site, sender)
say(site.log(n)[-400:])
verdict(sum(ready[20:]) < 15, "the replacement was ready at %d of 40 looks in 80 s, and had to join again %d times" % (
    sum(ready), len(re.findall("WARN [Jj]oining", site.log(n)[before:]))))
