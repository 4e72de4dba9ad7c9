"""The plan of 32 faults in journal/fault-check.md, with its seed and load, on six edges and three centers. It takes half an hour."""
import sys, time
from multiprocessing.pool import ThreadPool
from hosts import Site, arguments, say

# Each fault is its second, its kind, the edges (e) or centers (c) that it strikes, and its length.
HALVES = ["""55 cut e3 16; 87 cut e3 34; 152 wipe e3 18; 206 pause e5 19; 254 power e6 21; 322 pause e123456 11; 356 power e6 23; 417 pause e2 9; 465 pause e6 13; 498 power e1 17;
             67 pause c3 28; 139 power c3 30; 218 cut c3 20; 293 power c123 10; 376 link c 86; 497 power c2 30""",
          """39 cut e2 33; 88 power e3 29; 158 power e123456 12; 199 pause e4 25; 240 power e3 25; 299 pause e1 32; 347 split e145 22; 398 power e5 14; 452 cut e1 20; 505 power e2 28;
             79 pause c2 9; 133 power c123 32; 206 link c 63; 324 pause c3 22; 425 power c3 9; 491 cut c2 33"""]
SECONDS = 1390

with Site(arguments(__doc__), centers=3, disk=8 << 30) as site:
    site.watch()
    began = time.time()
    senders = site.load("load", SECONDS, 3, "--rate=300000", "--seed=32", "--retry-for=15m") + [site.audit(SECONDS)]

    def strike(offset, second, kind, who, length):
        time.sleep(began + offset + int(second) - time.time())
        say(kind, who, length)
        getattr(site, kind)([(site.edges if who[0] == "e" else site.centers)[int(n) - 1] for n in who[1:]], int(length))
        return time.time()

    faults = [(600 * i, *fault.split()) for i, half in enumerate(HALVES) for fault in half.split(";")]
    failed = site.judge(max(ThreadPool(len(faults)).starmap(strike, faults, chunksize=1)), senders)
    say("failed:" if failed else "passed", *failed)
sys.exit(bool(failed))
