#!/usr/bin/env python3
"""W1201. A consumer span that states an HTTP method or status and no topic, as the handler of a pushed task or a webhook may, is taken for
a client's wrapper if one request under it takes most of its time. It then shows as nested, and is left out of the requests served.

--control leaves the HTTP attributes off the consumer spans.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    c.start()
    now, spans = time.time(), []
    for i in range(100):
        failed = i < 20
        own = {} if CONTROL else {"http.request.method": "POST", "http.response.status_code": 500 if failed else 200}
        top = span("hooks", "process event", now, 0.1, 5, error=failed, attrs=own)
        spans += [top, span("hooks", "POST", now - 0.001, 0.09, 3, top, failed, {"http.request.method": "POST", "server.address": "crm.example.com"})]
    c.send("r1", spans)
    c.applied(now + 10) or give_up("the window did not come")
    say(c.get("operations", service="hooks", by="kind")["operations"])
    J = c.get("operations", service="hooks", kind="served")
    served, errors = (sum(o[k] for o in J["operations"]) for k in ("count", "errors"))
    marks = [m["code"] for m in J["incomplete"] if m["code"] != "down"]
    verdict((served, errors) != (100, 20), f"of 100 root consumer spans with 20 errors, {served} are requests served, with {errors} errors; marks {marks}")
