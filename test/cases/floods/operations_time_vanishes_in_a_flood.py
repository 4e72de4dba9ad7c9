#!/usr/bin/env python3
"""W1207. An overloaded region keeps only the totals of profiles, which have no operation. Pyroscope's graph of one span_name
then falls or ends, and the time goes to a series without a name, with no warning.

--control leaves out the flood.
"""
from lib import *


def varint(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
def f(n, b): return bytes([n << 3]) + varint(b) if isinstance(b, int) else bytes([n << 3 | 2]) + varint(len(b)) + b


CPU = f(1, 1) + f(2, 2)  # a pprof with one second in the function work, with the label span_name=checkout
PPROF = (f(1, CPU) + f(2, f(1, 1) + f(2, 10**9) + f(3, f(1, 4) + f(2, 5))) + f(4, f(1, 1) + f(4, f(1, 1))) + f(5, f(1, 1) + f(2, 3)) +
         b"".join(f(6, s) for s in (b"", b"cpu", b"nanoseconds", b"work", b"span_name", b"checkout")) + f(11, CPU) + f(12, 10**7))

with Cluster({"r1": 1}, 1, 10, 6) as c:
    edge, = c.groups["r1"]
    edge.set("shard_rate", "40kB")
    c.start()
    flood = Flood(c, "r1", 50)
    time.sleep(15)
    if not CONTROL:
        flood.rate = 1700  # more than it can keep whole, and less than it can count
        wait(lambda: flood.whole_share() < 0.6, 150) or give_up("the region never only counted")
    now = int(time.time())
    for i in range(40):
        path = f"/ingest?format=pprof&name=shop%7Bhost=h{i}%7D&from={now - 1}&until={now}"
        wait(lambda: c.http.call(edge.ip, 4318, path, "ingest-r1", PPROF, "application/octet-stream", 15)[0] == 200, 60) or give_up("no edge took the profile")
    time.sleep(5)
    flood.rate = 50
    c.applied(time.time() + 20) or give_up("the windows did not come")
    start = now // 10 * 10 - 10
    def graph(selector):
        request = dict(profileTypeID="process_cpu:cpu:nanoseconds:cpu:nanoseconds", labelSelector=selector, start=start * 1000, end=(start + 20) * 1000, step=10)
        code, body, warnings = c.http.call(c.centers[0].ip, 7400, "/querier.v1.QuerierService/SelectSeries", "query", json.dumps(request), timeout=30)
        code == 200 or give_up(body)
        return sum(p.get("value", 0) for s in json.loads(body).get("series", []) for p in s.get("points", [])) / 1e9, [w for w in warnings if not re.search("pushed back|late spans", w)]
    total, _ = graph('{service_name="shop"}')
    total == 40 or give_up(f"the service has {total} s")
    seconds, said = graph('{service_name="shop",span_name="checkout"}')
    verdict(seconds != 40 and not said, f"the graph of the operation has {seconds:.0f} of its 40 s, and the warnings {said}")
