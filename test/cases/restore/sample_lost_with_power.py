"""The sample that waits for a center is lost although the edges' disks survive.

Three edges take 60 traces, all sampled, while the center is down. Two seconds later they all die.
--full:  before that, each disk in turn was full for a moment.
--power: they die by a power cut: their ext4 images are copied as they are, and the copies are mounted.
--control: neither.
"""
from lib import *

FULL, POWER = "--full" in sys.argv and not CONTROL, "--power" in sys.argv
site = Site(1, {"r1": 3})
edges = site.edges()
sh = lambda *a: subprocess.run(a, capture_output=True).returncode and harness(" ".join(a))
for n in edges:
    site.set(n, "sample_one_in", 1)
    if POWER:
        os.makedirs(site.data(n))
        sh("truncate", "-s", "600M", site.data(n) + ".img")
        sh("mkfs.ext4", "-q", site.data(n) + ".img")
        sh("mount", "-o", "loop", site.data(n) + ".img", site.data(n))
        MOUNTS.append(site.data(n))
        os.rmdir(site.data(n) + "/lost+found")
        site.set(n, "disk_bytes", None)
    else:
        site.own_disk(n, 500)
site.start()
site.ready()
site.settle()
site.stop("center-1")
sender = Sender(site, start=False)
for n in edges if FULL else []:
    sender.send([span()])
    time.sleep(1)
    subprocess.run(["dd", "if=/dev/zero", "of=" + site.data(n) + "/filler", "bs=1M"], capture_output=True)
    say(n, "is full:", [request(site.http(n), "/v1/traces", otlp("other", [span(attrs={"a": "x" * 9000})]))[0] for _ in range(3)])
    time.sleep(1)
    os.remove(site.data(n) + "/filler")
    time.sleep(3)
    if site.procs[n].poll() is not None:
        say(n, "has exited")
        site.start(n)
    site.ready(n)
spans = [span() for _ in range(60)]
for s in spans:
    sender.send([s])
time.sleep(2)
site.stop(*edges, sig=signal.SIGKILL)
for n in edges if POWER and not CONTROL else []:
    sh("cp", "--sparse=always", site.data(n) + ".img", site.data(n) + ".cut")
    sh("umount", site.data(n))
    sh("mount", "-o", "loop", site.data(n) + ".cut", site.data(n))
site.start()
site.ready()
site.settle()
found = lambda: len({t["trace_id"] for t in site.get("real/traces?limit=1000&kind=sample")["traces"] or []} & {s["traceId"] for s in spans})
until("the sample", lambda: found() == 60, 20, fatal=False)
verdict(found() != 60, "%d of 60 sampled traces reached the center" % found())
