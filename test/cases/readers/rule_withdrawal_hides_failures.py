"""When a caller's backlog arrives, a rule on the service graph misses new, unrelated failures for good, and reads steady traffic as zero.

shop calls bank 10 times a window, of which 2 fail. shop's Collector is held up for six windows, and then sends its backlog.
Browsers, which send no spans, call bank 5 times a window. In the window in which the backlog comes, all 5 of those fail.
A rule that runs once a window never sees those 5 failures on their edge. A graph has them.
--control has shop's spans on time. Release c298602d passes without --control.
"""
from lib import *
Q = 'sum(increase(traces_service_graph_request_%stotal{client="(caller not seen)",server="bank"}[%ds]))'
held, seen = [], []
with Cluster() as c:
    for w in range(15):
        t = c.next_window()
        now = []
        for i in range(15):
            a = span("shop", "GET", CLIENT, t + .04, .02, error=i < 2, attrs={"http.request.method": "GET", "server.address": "bank"})
            now.append(span("bank", "GET /pay", SERVER, t + .039, .01, a, error=i < 2 or i >= 10 and w == 10))
            if i < 10: (held if 4 <= w < 10 and not CONTROL else now).append(a)
        c.send(now)
        if w == 10:
            time.sleep(t + 3.5 - time.time())  # after the last window's grace
            c.send(held)
            burst = t
        time.sleep(t + 4.4 - time.time())
        got = [[float(r["value"][1]) for r in c.prom(Q % (m, n))["data"]["result"]] for m, n in (("failed_", 5), ("", 5), ("failed_", 15), ("", 15))]
        if w >= 11:
            print("rule after window %d: failed %s of %s; over three windows %s of %s" % (w - 1, *got))
            seen += got[0]
    truth = float(c.prom(Q % ("failed_", 5), start=burst + 5, end=burst + 5, step=5)["data"]["result"][0]["values"][0][1])
    print("a graph has", truth, "failures in window 10")
verdict(["the rule's runs from window 10 on saw %g of its %g failures" % (sum(seen), truth)] if sum(seen) < truth else [])
