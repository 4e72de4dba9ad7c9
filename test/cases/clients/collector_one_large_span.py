#!/usr/bin/env python3
"""With deploy/collector.yaml, one span of 13 MB (the Collector takes 20 MB, an edge 64 MiB) is confirmed and then dropped, unmarked.
With 2416ff7's collector.yaml it is counted. The spans around it are unharmed.

Needs $OTELCOL and $COLLECTOR_YAML. --control makes the span 11 MB.
"""
from lib import *

with Cluster() as c:
    with socket.socket() as a, socket.socket() as b:
        a.bind(("127.0.0.1", 0)), b.bind(("127.0.0.1", 0))
        agent, agent_grpc = (f"127.0.0.1:{s.getsockname()[1]}" for s in (a, b))
    log = c.dir + "/collector.log"
    collector = subprocess.Popen([os.environ["OTELCOL"], "--config", os.environ["COLLECTOR_YAML"], "--set=service.telemetry.metrics.level=none"],
        stderr=open(log, "w"), env={**c.env, "TRACEFOLD_EDGES": c.grpc, "TRACEFOLD_PLAIN": "true", "TRACEFOLD_TOKEN": "none",
        "AGENT_HTTP": agent, "AGENT_GRPC": agent_grpc, "AGENT_QUEUE": c.dir + "/queue"})
    try:
        for _ in range(100):
            if post(agent, "/v1/traces", b"")[0] == 200: break
            time.sleep(0.1)
        sent = {}
        def send(*parts):
            assert post(agent, "/v1/traces", b"".join(request(service, spans) for service, spans in parts))[0] == 200
            for service, spans in parts: sent[service, "op"] = sent.get((service, "op"), 0) + len(spans)
        body = attributes(9, {"http.response.body": "p" * (11_000_000 if CONTROL else 13_000_000)})
        many = lambda: [span("op") for _ in range(200)]
        for _ in range(3):
            send(("earlier-request", many()))
            send(("same-request-before", many()), ("large", [span("op", more=body)]), ("same-request-after", many()))
            send(("later-request", many()))
            time.sleep(2)
        time.sleep(3)
        assert c.settle()
    finally:
        collector.kill(), collector.wait()
    got = c.counts()
    print(*[l[:60] + l[l.find('"error"'):][:200] for l in open(log) if '"error"' in l][:2], sep="\n")
    for key in sent: print(f"{key[0]}: confirmed {sent[key]}, counted {got.get(key, 0)}")
    print("marks:", {r for w in c.ask("windows")["windows"] for r in w["incomplete"] or []})
    lost = sum(n - got.get(key, 0) for key, n in sent.items())
    verdict(lost, f"{lost} confirmed spans are lost")
