"""A client for the routes that test/audit does not ask. It sends spans and profiles that it remembers, asks every center node about them,
takes the center's pages, and writes it all to a record, which verdict.py judges. Like the audit, it was written from the manual alone.

A request to probe_front calls probe_back, in its own region or another. probe_pay is steady in r1, until most of its requests begin to fail.
"""
import argparse, http.client, http.server, json, random, ssl, threading, time, urllib.parse
from collections.abc import Callable
from hosts import unix

WINDOW, TICK = 60, 5
FRONT, BACK, PAY = "probe_front", "probe_back", "probe_pay"
TENANTS = ["acme"] * 6 + ["bolt"] * 3 + ["crux"]
FAILS_AFTER = 660  # seconds, for probe_pay
API = "/tracefold/v1/"


def attributes(values: dict[str, str]) -> list[dict]:
    return [dict(key=k, value=dict(stringValue=v)) for k, v in values.items()]


class Probe:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.began, self.tls = args, time.time(), ssl.create_default_context(cafile=args.ca)
        self.tokens, self.edges = dict(t.split("=", 1) for t in args.ingest_token), {}
        for edge in args.edge:
            region, host = edge.split("=")
            self.edges.setdefault(region, []).append(host + ":4318")
        self.items, self.answers, self.pages, self.acks = [], [], [], []
        self.threads, self.idle, self.polling = [], {}, True

    def spawn(self, work: Callable, *args) -> threading.Thread:
        thread = threading.Thread(target=work, args=args, daemon=True)
        thread.start()
        return thread

    def fetch(self, host: str, path: str, token: str, timeout: float, body: bytes | None = None, kind: str = "application/json") -> tuple[int, list[str], str]:
        """Returns the status, the warnings in the headers and the body. The status is 0 if there was no answer."""
        try:
            connection = self.idle.setdefault((host, timeout), []).pop()
        except IndexError:
            connection = http.client.HTTPSConnection(host, timeout=timeout, context=self.tls)
        try:
            connection.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + token, "Content-Type": kind})
            reply = connection.getresponse()
            answer = reply.status, reply.headers.get_all("Tracefold-Warning", []), reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException):
            connection.close()
            self.idle[host, timeout].clear()
            return 0, [], ""
        self.idle[host, timeout].append(connection)
        return answer

    def deliver(self, region: str, items: list[dict], path: str, body: bytes, kind: str, delay: float) -> None:
        time.sleep(delay)
        while True:
            for host in random.sample(self.edges[region], len(self.edges[region])):
                for item in items:
                    item["tries"].append(time.time())
                if self.fetch(host, path, self.tokens[region], 2, body, kind)[0] == 200:
                    self.acks.append((region, time.time()))
                    for item in items:
                        item.setdefault("acked", time.time())
                    return
            time.sleep(1)

    def send(self, region: str, spans: list[dict], delay: float = 0) -> None:
        body = dict(resourceSpans=[dict(resource=dict(attributes=attributes({"service.name": s["service"]})), scopeSpans=[dict(scope=dict(name="probe"), spans=[dict(
            traceId=s["trace"], spanId=s["id"], parentSpanId=s["parent"], name=s["kind"], kind=2 if s["kind"] == "server" else 3, attributes=attributes(s["values"]),
            startTimeUnixNano=str(int((s["end"] - s["lasts"]) * 1e9)), endTimeUnixNano=str(int(s["end"] * 1e9)), status=dict(code=2 * s["failed"]))])]) for s in spans])
        self.threads.append(self.spawn(self.deliver, region, spans, "/v1/traces", json.dumps(body).encode(), "application/json", delay))

    def item(self, region: str, service: str, kind: str, end: float, **more) -> dict:
        self.items.append(dict(region=region, service=service, kind=kind, end=end, failed=False, weight=1, tries=[], values={}) | more)
        return self.items[-1]

    def span(self, region: str, service: str, kind: str, end: float, parent: dict | None, values: dict[str, str], fails: float = 0.1) -> dict:
        return self.item(region, service, kind, end, trace=parent["trace"] if parent else random.randbytes(16).hex(), id=random.randbytes(8).hex(),
                         parent=parent["id"] if parent else "", lasts=parent["lasts"] / 2 if parent else 0.02, failed=random.random() < fails, values=values)

    def make_traffic(self) -> None:
        while (now := time.time()) < self.began + self.args.duration:
            end, batches = round(now, 3) - 0.0005, {r: [] for r in self.edges}  # no span ends on a boundary
            for region in self.edges:
                for _ in range(2):
                    values = {"order.id": "ORD-" + random.randbytes(6).hex(), "tenant": random.choice(TENANTS), "lane": random.choice("ab"), "second": f"s{int(end)}"}
                    front = self.span(region, FRONT, "server", end, None, values)
                    client = self.span(region, FRONT, "client", end - 0.001, front, {"peer.service": BACK})
                    back = self.span(random.choice([region, *self.edges]), BACK, "server", end - 0.002, client, {})
                    for span in front, client, back:
                        batches[span["region"]].append(span)
                if random.random() < 0.2:
                    self.send_profile(region, end)
            batches["r1"] += [self.span("r1", PAY, "server", end, None, {}, 0.7 if now > self.began + FAILS_AFTER else 0.01) for _ in range(3)]
            for region, spans in batches.items():
                self.send(region, spans)
                if random.random() < 0.02 and now < self.began + self.args.duration - 120:  # a resend in another batch
                    self.send(region, random.sample(spans, 2), random.uniform(0, 120))
            time.sleep(0.2)

    def send_profile(self, region: str, end: float) -> None:
        item = self.item(region, FRONT, "profile", end, weight=random.randint(1, 500))
        query = urllib.parse.urlencode(dict(name=f"{FRONT}{{instance=i{len(self.items)}}}", format="folded", until=int(end * 1e9)))
        self.threads.append(self.spawn(self.deliver, region, [item], "/ingest?" + query, f"main;work {item['weight']}\n".encode(), "text/plain", 0))

    def ask(self, center: str, about: dict, path: str, body: dict | None = None, **query) -> dict:
        asked, path = time.time(), path + "?" + urllib.parse.urlencode(query)
        status, warnings, text = self.fetch(center, path, self.args.query_token, 35, body and json.dumps(body).encode())
        self.answers.append(dict(about, center=center, path=path, asked=asked, answered=time.time(), status=status, warnings=warnings, body=text))
        return self.answers[-1]

    def window_questions(self, region: str, start: int, end: int, final: bool = False) -> list[Callable]:
        """Every view of whole windows. Each takes the center to ask."""
        def question(view: str, path: str, body: dict | None = None, **query) -> Callable:
            return lambda center: self.ask(center, dict(view=view, region=region, start=start, end=end, final=final), path, body, **query)

        period, front = {"region": region, "from": start, "to": end}, f'resource.service.name="{FRONT}" && kind=server && resource.tracefold.region="{region}"'
        profiles = dict(profileTypeID="process_cpu:cpu:nanoseconds:cpu:nanoseconds", labelSelector=f'{{service_name="{FRONT}",region="{region}"}}', start=start * 1000, end=end * 1000)
        graph = f'sum(increase(traces_service_graph_sent_total{{client="{FRONT}",region="{region}"}}[{end - start}s]))'
        return [question("sent", API + "edges", service=FRONT, peers="true", **period), question("received", API + "edges", service=BACK, callers="true", **period),
                question("timeline", API + "timeline", service=BACK, **period),
                question("sent in PromQL", "/api/v1/query_range", query=graph, start=end, end=end, step=end - start),
                question("TraceQL sums", "/tempo/api/metrics/query", q=f"{{{front}}} | count_over_time() by (status)", start=start, end=end),
                question("TraceQL models", "/tempo/api/metrics/query", q=f'{{{front} && span.tenant="bolt"}} | count_over_time() by (status)', start=start, end=end),
                question("flame graph", "/querier.v1.QuerierService/SelectMergeStacktraces", profiles)]

    def watch_windows(self, center: str) -> None:
        while self.polling:
            now = time.time()
            start = int(now - random.uniform(0, random.choice([min(240, now - self.began), now - self.began]))) // WINDOW * WINDOW
            random.choice(self.window_questions(random.choice(list(self.edges)), start, start + WINDOW))(center)
            time.sleep(0.3)

    def watch_live(self, center: str) -> None:
        while self.polling:
            region, end = random.choice(list(self.edges)), int(time.time() - random.choice([0, 0, 60, 200])) // TICK * TICK
            query = f'sum by (status_code) (increase(tracefold_live_requests_total{{service_name="{FRONT}",region="{region}"}}[{TICK}s]))'
            if end - 60 > self.began:
                self.ask(center, dict(view="live", region=region, start=end - 60, end=end), "/api/v1/query_range", query=query, start=end - 60 + TICK, end=end, step=TICK)
            time.sleep(2)

    def watch_rings(self, center: str) -> None:
        while self.polling:
            time.sleep(1)
            recent = [i for i in self.items[-random.choice([300, 1000, 3000, 30000]):] if "order.id" in i["values"]]
            if not recent:
                continue
            span, roll = random.choice(recent), random.randrange(6)
            order, start, end = span["values"]["order.id"], int(span["end"]) - 5, int(span["end"]) + 5
            about, period = dict(region=span["region"], start=start, end=end, key="order.id", value=order), {"from": start, "to": end, "region": span["region"]}
            if roll == 0:
                self.ask(center, dict(about, view="search"), API + "search", value=order, **period)
            elif roll == 1:
                second = span["values"]["second"]
                self.ask(center, dict(about, view="search", key="second", value=second), API + "search", attr="second=" + second, limit=100, **period)
            elif roll == 2:
                self.ask(center, dict(about, view="TraceQL search"), "/tempo/api/search", start=start, end=end,
                         q=f'{{span.order.id="{order}" && resource.tracefold.region="{span["region"]}"}}')
            elif roll == 3:
                self.ask(center, dict(about, view="TraceQL structure"), "/tempo/api/search", start=start, end=end,
                         q=f'{{span.order.id="{order}"}} >> {{resource.service.name="{BACK}"}}')
            elif roll == 4:
                self.ask(center, dict(about, view="Tempo trace", trace=span["trace"]), "/tempo/api/v2/traces/" + span["trace"])
            else:
                self.ask(center, dict(about, view="TraceQL rings", start=start - 20, end=start - 12), "/tempo/api/metrics/query", start=start - 20, end=start - 12,
                         q=f'{{resource.service.name="{FRONT}" && span.tenant="acme" && span.lane="a" && resource.tracefold.region="{span["region"]}"}} | count_over_time() by (status)')

    def take_pages(self) -> None:
        pages = self.pages

        class Alertmanager(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                pages.extend(dict(alert, at=time.time()) for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(200)
                self.end_headers()

            def log_message(self, *_) -> None:
                pass

        host, port = self.args.pager.split(":")
        http.server.ThreadingHTTPServer((host, int(port)), Alertmanager).serve_forever()

    def await_windows(self, end: int) -> list[dict]:
        """Returns the list of windows once those before `end` are applied, or after five minutes."""
        for _ in range(300):
            status, _, body = self.fetch(random.choice(self.args.center), API + "windows", self.args.query_token, 35)
            windows = json.loads(body)["windows"] if status == 200 else []
            if sum(w["state"] == "applied" and unix(w["end"]) == end for w in windows) == len(self.edges):
                break
            time.sleep(1)
        return windows

    def ask_all(self, center: str, first: int, end: int) -> None:
        """The ranges of ten minutes are those that blocks of history can answer."""
        ranges = [(s, s + WINDOW) for s in range(first, end, WINDOW)] + [(s, s + 600) for s in range(first + -first % 600, end - 599, 600)] + [(first, end)]
        for region in self.edges:
            for start, stop in ranges:
                for question in self.window_questions(region, start, stop, final=True):
                    if (answer := question(center))["status"] == 0:  # an idle connection may be from before a restart
                        answer["final"] = False
                        question(center)

    def remote_samples(self) -> list[dict]:
        connection = http.client.HTTPConnection(self.args.prometheus, timeout=30)
        connection.request("GET", "/api/v1/query?" + urllib.parse.urlencode(dict(query='traces_span_metrics_calls_total{service_name=~"probe_.*"}[1h]')))
        return json.load(connection.getresponse())["data"]["result"]

    def run(self) -> dict:
        self.spawn(self.take_pages)
        watchers = [self.spawn(watch, center) for center in self.args.center for watch in (self.watch_windows, self.watch_live, self.watch_rings)]
        self.make_traffic()
        for thread in self.threads:
            thread.join(max(0, self.began + self.args.duration + 120 - time.time()))
        first, end = int(self.began - 1) // WINDOW * WINDOW, int(time.time()) // WINDOW * WINDOW + WINDOW
        windows = self.await_windows(end)
        self.polling = False
        time.sleep(20)  # for the joins and the samples of the last window
        for thread in watchers + [self.spawn(self.ask_all, center, first, end) for center in self.args.center]:
            thread.join()
        return dict(began=self.began, items=self.items, answers=self.answers, pages=self.pages, acks=self.acks, windows=windows, samples=self.remote_samples())


if __name__ == "__main__":
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for flag in "--edge", "--center", "--ingest-token":
        p.add_argument(flag, action="append", required=True, help="as for the audit")
    for flag in "--ca", "--query-token", "--record":
        p.add_argument(flag, required=True, help="as for the audit")
    p.add_argument("--duration", type=int, required=True, help="seconds for which to send")
    p.add_argument("--prometheus", required=True, help="HOST:PORT of the receiver of remote write")
    p.add_argument("--pager", required=True, help="HOST:PORT on which to take pages")
    arguments = p.parse_args()
    record = Probe(arguments).run()
    with open(arguments.record, "w") as out:
        json.dump(record, out)
