"""During a POST to pay.example.com, a GET to other.org starts under it, and ends 40 ms after it. A seal falls between the two.
The POST is then missing from the graph, with no mark.

--control: both are fitted together.
"""
from lib import *
def to(method, host, path): return {"http.request.method": method, "server.address": host, "http.response.status_code": 200, "url.full": "https://" + host + path}
with Cluster(window=3, grace=1) as c:
    t = c.next_window()
    posts = [span("shop", "POST", CLIENT, t - 1 + i * .013, .1, attrs=to("POST", "pay.example.com", "/pay")) for i in range(20)]
    gets = [span("shop", "GET", CLIENT, p["end"] / 1e9 + .04, .09, p, attrs=to("GET", "other.org", "/token")) for p in posts]
    c.send(posts)
    if not CONTROL: time.sleep(10)
    c.send(gets)
    c.wait(c.floor(time.time()) + 9)
    a = c.api("edges", peers="true")
got = {r["callee"]: r["calls"] for r in a["edges"]}
verdict(["%s, marks: %s" % (got, a["incomplete"])] * (got != {"pay.example.com": 20, "other.org": 20}))
