"""Profiles that are resent across an upgrade from 732badbd count twice, if their service's name is now blanked (X13).

With --backlog the old release commits nothing, as its windows are long (L87).
With --through c298602d runs in between, and commits that backlog. With --briefly it takes more profiles, and commits none (L87).
With --control the names have nothing to blank.
"""
import urllib.parse
from lib import *

THROUGH, BRIEFLY = "--through" in sys.argv, "--briefly" in sys.argv
BACKLOG = "--backlog" in sys.argv or THROUGH or BRIEFLY
site = Site(1, {"r1": 3}, window=30 if BACKLOG else 5, grace=30 if BACKLOG else 2, binary=os.environ.get("TRACEFOLD_732BADBD") or harness("set TRACEFOLD_732BADBD"))
site.start()
site.ready()

def post(path):
    until("an acknowledgement", lambda: request(site.http("r1-edge-1"), path, b"a;b 10\n", headers={"Content-Type": "text/plain"})[0] == 200, 150)

sent = []

def send_and_stop():
    for i in range(len(sent), len(sent) + 56):
        name, t = "s%d%s" % (i, "" if CONTROL else "?token=b"), time.time()
        sent.append("/ingest?format=folded&from=%d&until=%d&name=%s" % (t - 1, t, urllib.parse.quote(name)))
        post(sent[-1])
        time.sleep(0.05 if BRIEFLY else 0.25)
    site.stop(sig=signal.SIGINT)

send_and_stop()
if THROUGH or BRIEFLY:
    site.start(binary=os.environ.get("TRACEFOLD_C298602D") or harness("set TRACEFOLD_C298602D"))
    site.ready()
    if THROUGH:
        site.settle()
    send_and_stop()
site.start(binary=NEW)
site.ready()
for path in sent:
    post(path)
site.settle()
samples = sum(p["samples"] for p in site.get("profiles")["profiles"])
verdict(samples != 10 * len(sent), "%d samples count, of %d" % (samples, 10 * len(sent)))
