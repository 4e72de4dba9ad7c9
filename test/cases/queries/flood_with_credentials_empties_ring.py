#!/usr/bin/env python3
"""An overload makes an edge delete the real traces from before it, though its ring is nearly empty.

An overloaded edge leaves most requests out of its ring, but keeps each that had a credential blanked. Since the fix of W1200, each
of those starts a file of its own, and a ring has at most 16,384 files. Here one sender's URLs have `?token=`, and another's do not.
The low shard_rate is the documented way to rehearse an overload.

Right: the traces from before the overload can still be recalled, as the ring has gigabytes of room.
--control has `?page=` in place of `?token=`.
"""
from lib import *

with Cluster({"r1": 1}, 1, 10, 6) as c:
    edge, = c.groups["r1"]
    edge.set("shard_rate", "40kB")
    c.start()
    post = lambda spans: c.http.call(edge.ip, 4318, "/v1/traces", "ingest-r1", otlp(spans), timeout=8)[0]
    skipped = lambda: edge.metric("tracefold_ring_skipped_requests_total")
    files = lambda: max([len(fs) for d, _, fs in os.walk(edge.data) if "ring" in d or "recall" in d], default=0)
    rate, small, acked = 50, False, [0]

    def flood():
        while True:
            time.sleep(0.2)
            now = time.time()
            thread(post, [span("filler", "fill", now, attrs={"n": "%024x" % random.getrandbits(96)}) for _ in range(rate // 5)])

    def sender():
        while small:
            for query in ("page=2", "page=3" if CONTROL else "token=Zq7vKx9Lm2Pw"):
                ok = post([span("shop", "GET", time.time(), attrs={"url.full": "https://shop/cart?" + query})]) == 200
                ok or time.sleep(0.05)
            acked[0] += ok

    thread(flood)
    time.sleep(10)
    early = [span("orders", "checkout", time.time()) for _ in range(20)]
    c.send("r1", early)
    time.sleep(8)
    rate = 4000
    wait(lambda: skipped() > 5, 150) or give_up("the region was never overloaded")
    found = lambda spans: sum(s["id"].encode() in c.ask("/tracefold/v1/real/traces/" + s["trace"])[1] for s in spans)
    found(early[:3]) == 3 or give_up("the early traces cannot be recalled")
    small, began = True, time.time()
    senders = [thread(sender) for _ in range(12)]
    while time.time() < began + 400 and acked[0] < 45000 and edge.metric("tracefold_ring_reach_seconds") > time.time() - began:
        time.sleep(10)
        say(acked[0], "pairs of requests;", files(), "files in the ring, of", edge.metric("tracefold_ring_bytes"), "bytes; it reaches back", round(edge.metric("tracefold_ring_reach_seconds")), "s; left out:", skipped())
    small, rate = False, 50
    time.sleep(5)
    left = found(early[3:])
    say(c.ask("/tracefold/v1/real/traces/" + early[-1]["trace"])[1][:400])
    verdict(left < 17, f"{left} of 17 traces from {time.time() - early[0]['end'] / 1e9:.0f} s ago can be recalled; the ring has {files()} files of {edge.metric('tracefold_ring_bytes') / 1e6:.0f} MB")
