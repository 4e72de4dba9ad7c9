"""A service that fails 60% of its requests in every second window, after 12 windows with no error, is not listed as a change. Release c298602d has this too.

--control fails 30% in every window, which is as many failures.
"""
from lib import *
with Cluster(window=2) as c:
    c.wait(c.floor(time.time()) + 2)
    for w in range(32):
        t = c.next_window()
        if w == 0: start = t
        bad = 0 if w < 12 else 12 if CONTROL else 24 * (w % 2 == 0)
        c.send([span("shop", "GET /", SERVER, t + .04, .01, error=i < bad) for i in range(40)])
    c.wait(t + 2)
    a = c.get("/ui/api/changes", service="shop", from_=start, to=t + 2)
verdict([] if a["changes"] else ["240 of the last 800 requests failed, and none of the 480 before: judged=%s, changes=[]" % a["judged"]])
