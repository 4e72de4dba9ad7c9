#!/usr/bin/env python3
"""D6 by its neighbour: the shipper's own path to the center turns very slow (RATE bytes/s), as with a bad port or cable. The other two
edges have good paths. Each edge reaches the center through its own proxy.

MODE=cut cuts the shipper and one more edge instead. --control slows an edge that is not the shipper.
"""
from lib import *
import socket
RATE, MODE = int(os.environ.get("RATE", 12000)), os.environ.get("MODE", "slow")
s = Site(window=5, grace=2)
bad, lock = set(), threading.Lock()
def pump(a, b, n, up):
    try:
        while d := a.recv(1000 if n in bad else 65536):
            while n in bad and MODE == "cut": time.sleep(0.2)
            if n in bad and up:
                with lock: time.sleep(len(d) / RATE)
            b.sendall(d)
    except OSError: pass
    for c in (a, b):
        try: c.shutdown(2)
        except OSError: pass
def proxy(l, n):
    while True:
        a = l.accept()[0]
        try: b = socket.create_connection((s.hosts["center-1"], 7403))
        except OSError: a.close(); continue
        for args in ((a, b, n, True), (b, a, n, False)): threading.Thread(target=pump, args=args, daemon=True).start()
for i, n in enumerate(s.edges()):
    threading.Thread(target=proxy, args=(socket.create_server((s.hosts["center-1"], 7500 + i)), n), daemon=True).start()
    s.set(n, "centers", '["%s:%d"]' % (s.hosts["center-1"], 7500 + i))
s.start(); s.ready()
load = Sender(s, make=lambda: [span(name="%0100x" % random.getrandbits(400)) for _ in range(200)], every=0.2)
time.sleep(15)
shipper = lambda: [n for n in s.edges() if s.metrics(n).get("tracefold_link_connected")]
first = until("a shipper", shipper)[0]
others = [n for n in s.edges() if n != first]
bad.update([others[0]] if CONTROL else [first, others[0]] if MODE == "cut" else [first])
say("the shipper is", first, "and the bad paths are", bad)
for _ in range(int(os.environ.get("ROUNDS", 14))):
    time.sleep(20)
    age = time.time() - s.next()
    say("the newest window is %.0f s old; shipper %s" % (age, shipper()))
bad.clear(); load.stop(); s.settle(seconds=200); wrong, _ = audit(s, load)
verdict(age > 180 or wrong, "the data was %.0f s old, while other edges had a good path" % age)
