#!/usr/bin/env python3
"""A region is rebuilt with a shorter window (the only way to change it). Ranges and graphs within its earlier windows then read as zero.

--control rebuilds it with the same window.
"""
from lib import *
import urllib.parse
s = Site(regions={"r1": 1}, window=20, grace=2); e = "r1-edge-1"
s.start(); s.ready(); snd = Sender(s); time.sleep(65); snd.stop(); s.settle()
ws = [w for w in s.windows() if w["state"] == "applied"]; w = ws[1]; a = unix(w["start"])
def look():
    o = s.get("operations?from=%d&to=%d" % (a + 5, a + 20))
    q = s.get("/api/v1/query_range?" + urllib.parse.urlencode({"query": "sum(rate(traces_span_metrics_calls_total[5s]))", "start": a, "end": a + 40, "step": 5}), fatal=False)
    n = sum(x["count"] for x in o["operations"])
    say("the last 15 s of a window of %d spans: %d; gaps %s; incomplete %s" % (w["spans"], n, o["gaps"], [x["reason"] for x in o["incomplete"]]))
    say("   rate:", q and [[round(float(v)) for _, v in r["values"]] for r in q["data"]["result"]])
    say("   windows:", [(x["start"][14:19], x["end"][14:19], x["spans"]) for x in s.get("windows?from=%d&to=%d" % (a + 5, a + 20))["windows"]])
    return n
before = look()
s.stop(e); shutil.rmtree(s.data(e))
if not CONTROL: s.set(e, "window", "5s")
s.start(e); s.ready(); until("a new epoch", lambda: s.get("regions")["regions"][0]["epoch"] == 2, 90); time.sleep(10)
after = look()
verdict(after != before, "the same query gave %d before and %d after" % (before, after))
