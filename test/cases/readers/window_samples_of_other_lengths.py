#!/usr/bin/env python3
"""After a region is rebuilt with another window, PromQL's `x[range]` repeats or skips its old windows, with no warning.

promql.md: `x[5m]` is "a sample at the end of each delivered window". P189: old windows keep their length. 120 spans end in 12 s, and
sum_over_time(tracefold_window_spans[12s]) says so until the rebuild. Then it says 360 (windows of 6 s, then 2 s), or 40 with --longer.
The same skipping can hide a lost or incomplete window from max_over_time. --control rebuilds with the same window.
"""
from pprofs import *

OLD, NEW = (6, 6) if CONTROL else (2, 6) if "--longer" in sys.argv else (6, 2)
with Cluster(window=OLD, grace=1) as c:
    edge = next(n for n in c.nodes if n["role"] == "edge")
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t = (int(time.time()) // 12 + 1) * 12
    c.send([span("shop", "op", SERVER, t + .01 + i / 10, .001) for i in range(120)])
    c.wait(t + 12)
    def ask():
        a = c.prom("sum_over_time(tracefold_window_spans[12s])", time=t + 12)
        return int(a["data"]["result"][0]["value"][1]), a.get("warnings")
    assert ask()[0] == 120
    os.kill(edge["pid"], signal.SIGKILL)
    time.sleep(14)
    shutil.rmtree(edge["data_dir"])
    settings = open(edge["command"][-1]).read()
    open(edge["command"][-1], "w").write(settings.replace("window: %ds" % OLD, "window: %ds" % NEW))
    process = subprocess.Popen(edge["command"], stderr=subprocess.DEVNULL)
    try:
        c.wait(time.time() + 20, "operations")
        verdict(["the same 12 s now have %d spans for 120; warnings: %s" % ask()] * (ask()[0] != 120))
    finally:
        process.kill()
