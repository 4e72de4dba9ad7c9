"""A Jaeger search by a dimension's older name that rightly finds nothing is a 404 if the service's spans have any event of their own, even one with no attributes.

100 requests have the status 200 and an event "cache miss". A search for the status 500 says that "the model does not keep every value", which is false of a dimension.
--control has no event. Release c298602d passes without --control.
"""
from lib import *
with Cluster() as c:
    t = c.next_window()
    c.send([span("shop", "GET /", SERVER, t + .04, .01, attrs={"http.status_code": 200}, events=[] if CONTROL else [("cache miss", {})]) for _ in range(100)])
    c.wait(t + 10)
    status, answer, warnings = c.search(t, t + 5, {"http.status_code": "500"}, service="shop")
verdict([] if status == 200 else ["%d %s" % (status, answer["errors"])])
