"""OTLP profiles without a service are resent across the upgrade from 0ab53f81, and must count once (L1028).

That release chose such a profile's partition by the name that it stored, which depends on `drop_keys`.
By default the executable's key is dropped both before and after. With --newly it is dropped only after, and with --formerly only before.
With --backlog the old release commits nothing, as its windows are long. With --control the key is never dropped.
"""
from lib import *
from otlp_json import otlp_profiles

BACKLOG = "--backlog" in sys.argv
site = Site(1, {"r1": 3}, window=30 if BACKLOG else 5, grace=30 if BACKLOG else 2, binary=os.environ.get("TRACEFOLD_0AB53F81") or harness("set TRACEFOLD_0AB53F81"))

def start(drops, binary=None):
    for edge in site.edges():
        site.set(edge, "drop_keys", "[process.executable.name]" if drops and not CONTROL else "[user.email]")
    site.start(binary=binary)
    site.ready()

def send(body):
    until("an acknowledgement", lambda: request(site.http("r1-edge-1"), "/v1development/profiles", body, headers={"Content-Type": "application/json"})[0] == 200, 150)

start("--newly" not in sys.argv)
sent = []
for i in range(28):
    sent.append(otlp_profiles([({"process.executable.name": "daemon%d" % i}, int(time.time()))]).encode())
    send(sent[-1])
    time.sleep(0.5)
site.stop(sig=signal.SIGINT)
start("--formerly" not in sys.argv, NEW)
for body in sent:
    send(body)
site.settle(seconds=150)
samples = sum(p["samples"] for p in site.get("profiles")["profiles"])
verdict(samples != 10 * len(sent), "%d samples count, of %d" % (samples, 10 * len(sent)))
