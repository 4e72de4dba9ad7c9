"""One own attribute on an exception event makes each empty search by tag a 404, even by a dimension (W165 again) or the scope's name.

--control: the event has only exception.type.
"""
from lib import *
with Cluster(window=3, grace=1) as c:
    t = c.next_window()
    event = ("exception", {"exception.type": "E", **({} if CONTROL else {"level": "ERROR"})})
    c.send([span("shop", "GET /", SERVER, t + .1, .01, error=i == 0, attrs={"http.status_code": 200 if i else 503, "http.method": "GET"},
                 resource={"k8s.pod.name": "p1"}, events=[event] * (i == 0)) for i in range(200)])
    c.wait(t + 6)
    got = [(tags, c.search(t, t + 3, tags, service="shop")[0]) for tags in ({"http.status_code": "500"}, {"http.method": "PUT"}, {"otel.scope.name": "other"})]
verdict(["%s: %d" % g for g in got if g[1] != 200])
