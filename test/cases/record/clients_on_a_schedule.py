#!/usr/bin/env python3
"""Four kinds of client ask once a window, with no fault. Each window has a failed span with a name of its own.

W140: a script asks about the end of a window that is whole. It must get that window's spans, some of which came late.
W141: rules run just before a delivery, and a window later just after one. They must see every name. One states its time in whole
seconds, and one is of a pair of rulers that state the same times.
W142: half of a service's steady spans come in a batch every third window. A rule's rate over six windows must be steady.

With --control no span is late, and no run.
"""
from lib import *

W, G, WINDOWS = 8, 4, 21
CALLS = "traces_spanmetrics_calls_total"
wrong = []

with Cluster({"r1": 1}, 1, W, G) as c:
    c.start()
    S = int(time.time()) // W * W + W
    def until(t): time.sleep(max(0, t - time.time()))
    def ask(query, at): return c.get("/api/v1/query", query=query, time=at)["data"]["result"]
    def value(query, at): return sum(float(s["value"][1]) for s in ask(query, at))

    def traffic():
        for i in range(WINDOWS + 2):
            until(S + (i + 0.8) * W)
            def some(service, n, window): return [span(service, "get", S + window * W + 1) for _ in range(n * (window >= 0))]
            late = i if CONTROL else i - 1
            batch = [i] if CONTROL else [i - 2, i - 1, i] * (i % 3 == 2)
            c.send("r1", [span("web", str(i), S + i * W + 1, error=True)] + some("shop", 20, i) + some("shop", 5 * (late % 2), late)
                   + some("till", 5 * W, i) + [s for w in batch for s in some("till", 5 * W, w)])

    def script():
        for i in range(2, 10):
            end = S + (i + 1) * W
            until(end + 2 * W + G)
            n = value(f'sum(increase({CALLS}{{service="shop"}}[{W}s]))', end)
            if n != 20 + 5 * (i % 2):
                wrong.append(f"W140: window {i} has {n} of its {20 + 5 * (i % 2)} spans")

    def rule(name, text, delay, stated):
        seen = set()
        for i in range(4, 16):
            due = S + i * W + phase - 0.9
            until(due + (0 if CONTROL else delay(i)))
            query = f'sum by (span_name) (increase({CALLS}{{service="web"}}[{W}s])) > 0 # {text}'
            seen |= {int(s["metric"]["span_name"]) for s in ask(query, stated(due))}
        if missed := sorted(set(range(4, 12)) - seen):
            wrong.append(f"W141: {name} never saw windows {missed}")

    def rate():
        rates = []
        for i in range(WINDOWS - 6, WINDOWS):
            until(S + i * W + phase + W / 2)
            rates.append(round(value(f'sum(rate({CALLS}{{service="till"}}[{6 * W}s]))', time.time()), 2))
        if set(rates) != {10}:
            wrong.append(f"W142: a steady 10/s reads as {rates}")

    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(traffic), pool.submit(script)]
        c.applied(S + 2 * W)
        phase = time.time() - 0.15 - (S + 2 * W)  # how long after its end a window comes
        jobs += [pool.submit(rate),
                 pool.submit(rule, "the rule in whole seconds", "seconds", lambda i: 1.8 * (i % 2), lambda _: int(time.time())),
                 pool.submit(rule, "the first of a pair", "pair", lambda i: 1.8 * (i % 2), int),
                 pool.submit(rule, "the second of a pair", "pair", lambda i: 1.7, int)]
        [job.result() for job in jobs]
if wrong:
    sys.exit("WRONG: " + "\n".join(wrong))
print("every client got what it asked for")
