"""A backlog's model is planned for the whole spool bound, misses it, and is spooled all the same. Uses test/cases/region/lib.py.

One edge, with 300 ms to the center. One request brings 15 s of late traces. The link fails as their model is committed.
Right: the model is coarsened to fit, as a model of 52 kB holds its counts.
Wrong: the spool holds more than spool_bytes for as long as the link is down.

--control sends 10 s of late traces, whose model the plan gets right.
"""
import contextlib, queue, socket
from lib import *
BOUND = option("--bound", 60000)
def attr(k, v): return {"key": k, "value": {"stringValue": v}}
def rich(spans):
    groups = collections.defaultdict(list)
    for s in spans:
        groups[s["service"]].append(dict(traceId=s["trace"], spanId=s["id"], parentSpanId=s["parent"], name=s["op"], kind=s["kind"], attributes=s["attrs"],
                                         startTimeUnixNano=str(s["end"] - s["dur"]), endTimeUnixNano=str(s["end"])))
    return json.dumps({"resourceSpans": [{"resource": {"attributes": [attr("service.name", k)]}, "scopeSpans": [{"spans": v}]} for k, v in groups.items()]})
def trace(end):
    out = []
    def add(service, op, kind, parent):
        s = span(service, op, end)
        s.update(kind=kind, parent=parent and parent["id"] or "", trace=parent["trace"] if parent else s["trace"],
                 attrs=[attr(f"k{j}", f"v{random.randrange(40)}") for j in range(option("--attrs", 4))])
        out.append(s)
        return s
    p = add("front", "op" + random.choice("abcdef"), 2, None)
    for _ in range(3):
        to = "svc" + random.choice("abcde")
        p = add(to, "op" + random.choice("abcd"), 2, add(p["service"], "call " + to, 3, p))
    return out

with Cluster(edges=1, flags=["--disk-bytes", "2GiB", "--spool-bytes", str(BOUND)]) as c:
    edge, windows = c.edges[0], 2 if CONTROL else 3
    port = re.search(r"127\.0\.1\.1:(\d+)", open(edge.config).read())[1]
    sh("ip", "rule", "add", "pref", 200, "lookup", "local")
    sh("ip", "rule", "del", "pref", 0)

    def relay(a, b):  # passes each piece on 150 ms after it came
        pieces = queue.Queue()
        def write():
            with contextlib.suppress(OSError):
                while (piece := pieces.get())[1]:
                    time.sleep(max(piece[0] - time.time(), 0))
                    b.sendall(piece[1])
                b.shutdown(socket.SHUT_RDWR)
        thread(write)
        with contextlib.suppress(OSError):
            while data := a.recv(1 << 16):
                pieces.put((time.time() + 0.15, data))
        pieces.put((0, b""))

    def proxy(listener):
        while True:
            a = listener.accept()[0]
            with contextlib.suppress(OSError):
                b = socket.create_connection(("127.0.1.1", int(port)))
                thread(relay, a, b)
                thread(relay, b, a)
    thread(proxy, socket.create_server(("127.0.1.1", 19000)))
    text = open(edge.config).read()
    open(edge.config, "w").write(text.replace("127.0.1.1:" + port, "127.0.1.1:19000"))
    def link(up): sh("ip", "rule", "del" if up else "add", "pref", 100, "dport", 19000, "blackhole")

    c.start()
    wait(lambda: c.age() is not None and edge.logged("Committed a window"), 40) or give_up("no window was delivered")
    time.sleep(15)  # so that the late spans fall in windows that are listed
    time.sleep(5 - (time.time() - 0.5) % 5)
    spans = [s for _ in range(300 * windows) for s in trace(time.time() - 7 - random.uniform(0, 5 * windows))]
    call(edge.ip, 4318, "/v1/traces", rich(spans))[0] == 200 or give_up("the backlog was refused")
    end = time.time() + 30
    while not (sizes := edge.logged(r"model_bytes=(\d{4,})")):
        time.time() < end or give_up("no commit")
        time.sleep(0.01)
    link(False)
    time.sleep(8)
    held = edge.metric("tracefold_spool_bytes") or give_up("the cut came too late")
    link(True)
    def counted(): return sum(w.get("spans", 0) for w in c.get("windows").get("windows", []))
    wait(lambda: counted() == len(spans), 30)
    say(f"a model of {sizes[0]} bytes; {counted()} of {len(spans)} spans were counted after the heal")
    verdict(held > BOUND, f"during the cut the spool holds {held:.0f} bytes, and its bound is {BOUND}")
