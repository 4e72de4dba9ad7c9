#!/usr/bin/env python3
"""Replays the real captures through the shipped Collector into two regions of three edges and a center of three, under faults.

    unshare -n sh -c 'ip link set lo up && python3 test/drills/replay.py --binary CHECKOUT/bin/tracefold --data CAPTURES'

It takes about 8 minutes, as root. It exits with 1 and says what is wrong, or with 0. --control leaves out the faults, and --seed draws others.
The Collector is `otelcol` in PATH (--otelcol), with CHECKOUT/deploy/collector.yaml (--config), started as docs/reference/deploy.md says: TLS, a token
and a shared name. Windows and grace are the defaults. The captures are read in place (--data). Nodes' data goes under --tmp.

Spans keep all that they had but their times: each trace is moved as a whole into the run. A quarter of the traces stay in r1, a quarter
in r2, and half are split between them by service. 3% of the pieces come up to 100 s late, 1% early, and 5% of the requests are sent again.
The Collector takes no pprof, so profiles go straight to the edges, with retries. Each group has one fault at a time: kill -9, a pause,
a node cut off, a link cut, or all of its nodes killed. The Collectors are killed and paused too.

The checker shares no code with the product, and no mark excuses a count. For each region and window, at each center, these must be exact:
spans and errors of each operation; calls, errors and failures of each edge; each caller's open calls and their failures; profiles, samples
and time. p50 and p99 must be within 1.1%. PromQL and the export must have the same spans and errors. While the faults go on, no count may
pass the truth or fall, and windows must be applied in order.
"""
import argparse, gzip, math, pickle, zlib
import collections, datetime, functools, http.client, json, os, random, re, shutil, signal, socket, ssl
import subprocess, sys, tempfile, threading, time, urllib.parse

p = argparse.ArgumentParser()
for k, v in dict(binary=os.environ.get("TRACEFOLD", ""), config="", otelcol="otelcol", data="../shared/data", tmp=tempfile.gettempdir(), seed=1, keep="").items():
    p.add_argument("--" + k, type=type(v), default=v)
p.add_argument("--control", action="store_true")
A = p.parse_args()
BIN = A.binary and os.path.abspath(A.binary)


def private():
    BIN or sys.exit("give --binary")
    if os.environ.get("TF_PRIVATE") != "1":
        os.environ["TF_PRIVATE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable] + sys.argv)


def sh(*argv, check=True, timeout=120):
    p = subprocess.run([str(a) for a in argv], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
    if check and p.returncode:
        raise RuntimeError(f"{argv}: {p.stdout}")
    return p.stdout.strip()


def clock(t): return time.strftime("%H:%M:%S", time.gmtime(t))
def say(*a): print(clock(time.time()), *a, flush=True)


@functools.lru_cache(100000)
def unix(s):
    m = re.search(r"\.\d+", s)
    return datetime.datetime.fromisoformat(re.sub(r"\.\d+", "", s).replace("Z", "+00:00")).timestamp() + (float(m[0]) if m else 0)


def wait(ok, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if ok():
            return True
        time.sleep(0.3)
    return False


class Client:
    """HTTPS with kept connections. A call returns the status, the body and the warnings, or 0 and the error."""

    def __init__(self, site):
        self.site, self.idle = site, collections.defaultdict(list)
        self.tls = ssl.create_default_context(cafile=site + "/clients/ca.crt")

    @functools.lru_cache(None)
    def token(self, name): return open(f"{self.site}/clients/{name}.token").read().strip()

    def call(self, ip, port, path, token, body=None, kind="application/json", timeout=3):
        try:
            c = self.idle[ip, port].pop()
            c.sock and c.sock.settimeout(timeout)
            kept = True
        except IndexError:
            c, kept = http.client.HTTPSConnection(ip, port, timeout=timeout, context=self.tls), False
        try:
            c.request("GET" if body is None else "POST", path, body, {"Authorization": "Bearer " + self.token(token), "Content-Type": kind})
            r = c.getresponse()
            out = r.status, r.read(), r.headers.get_all("Tracefold-Warning") or []
            self.idle[ip, port].append(c) if len(self.idle[ip, port]) < 8 and not r.will_close else c.close()
            return out
        except (OSError, http.client.HTTPException) as e:
            c.close()
            self.idle[ip, port] = []
            if kept and body is None and not isinstance(e, socket.timeout):
                return self.call(ip, port, path, token, body, kind, timeout)
            return 0, type(e).__name__.encode(), []


class Node:
    def __init__(self, cluster, name, group, number):
        self.c, self.name, self.group, self.ip, self.proc = cluster, name, group, f"10.7.0.{number}", None
        self.role = "center" if group == "center" else "edge"
        self.port = 7400 if group == "center" else 4318
        self.dir = f"{cluster.dir}/site/{name}"
        self.data, self.config, self.log = self.dir + "/data", self.dir + "/node.yaml", f"{cluster.dir}/{name}.log"
        self.holder = subprocess.Popen(["unshare", "-n", "sleep", "3600"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n"]
        sh("ip", "link", "add", "name", f"v{number}", "type", "veth", "peer", "name", "eth0", "netns", self.holder.pid)
        sh("ip", "link", "set", f"v{number}", "master", "br0", "up")
        sh(*self.enter, "sh", "-c", f"ip addr add {self.ip}/24 dev eth0 && ip link set eth0 up && ip link set lo up")

    def __repr__(self): return self.name

    def start(self):
        if not self.alive():
            with open(self.log, "a") as log:
                self.proc = subprocess.Popen(self.enter + [BIN, self.role, "--config", self.config], stdout=log, stderr=log,
                                             env=dict(os.environ, GOMAXPROCS="3"))

    def alive(self): return self.proc is not None and self.proc.poll() is None
    def signal(self, s): self.alive() and self.proc.send_signal(s)

    def stop(self, s=9):
        if self.alive():
            self.proc.send_signal(s)
            self.proc.wait(90)

    def ready(self): return self.c.http.call(self.ip, self.port, "/readyz", "monitor", timeout=2)[0] == 200
    def status(self):
        code, body, _ = self.c.http.call(self.ip, 4318, "/tracefold/v1/status", "monitor", timeout=2)
        return json.loads(body) if code == 200 else {}


class Cluster:
    def __init__(self, regions, centers=3, window=60, grace=20, flags=()):
        private()
        self.dir, self.window, self.grace, self.nodes = tempfile.mkdtemp(prefix="tracefold-", dir=A.tmp), window, grace, []
        self.cuts, self.lock = collections.Counter(), threading.Lock()
        for s in (signal.SIGTERM, signal.SIGINT):
            signal.signal(s, lambda *_: sys.exit(2))
        for line in ("link set lo up", "link add name br0 type bridge", "addr add 10.7.0.254/24 dev br0", "link set br0 up"):
            sh("ip", *line.split())
        numbers = {r: [10 * (k + 1) + i + 1 for i in range(n)] for k, (r, n) in enumerate(regions.items())}
        hosts = lambda ns: ",".join(f"10.7.0.{n}" for n in ns)
        sh(BIN, "init", "--dir", self.dir + "/site", "--center", hosts(range(101, 101 + centers)),
           *[x for r, ns in numbers.items() for x in ("--region", f"{r}={hosts(ns)}")],
           "--data-dir", "data", "--window", f"{window}s", "--grace", f"{grace}s", "--memory-bytes", "512MiB", *flags)
        self.http = Client(self.dir + "/site")
        self.groups = {r: [Node(self, f"{r}-edge-{i + 1}", r, n) for i, n in enumerate(ns)] for r, ns in numbers.items()}
        self.centers = self.groups["center"] = [Node(self, f"center-{i + 1}", "center", 101 + i) for i in range(centers)]
        self.nodes = [n for g in self.groups.values() for n in g]

    def start(self):
        for n in self.nodes:
            n.start()
        wait(lambda: all(n.ready() for n in self.nodes), 120) or sys.exit("the cluster did not start")

    def leader(self, region):
        for n in self.groups[region]:
            name = n.status().get("leader")
            if name:
                return next(e for e in self.nodes if e.name == name)

    def drop(self, pairs):
        """Silently drops the packets from the first node of each pair to the second."""
        with self.lock:
            for x, y in pairs:
                self.cuts[x, y] += 1
                sh(*x.enter, "ip", "neigh", "replace", y.ip, "lladdr", "02:00:00:00:00:99", "dev", "eth0", "nud", "permanent")
        return pairs

    def cut(self, xs, ys): return self.drop([p for x in xs for y in ys if x is not y for p in ((x, y), (y, x))])

    def heal(self, pairs):
        with self.lock:
            for x, y in pairs:
                self.cuts[x, y] -= 1
                self.cuts[x, y] or sh(*x.enter, "ip", "neigh", "del", y.ip, "dev", "eth0", check=False)

    def ask(self, path, node=None, timeout=30, **params):
        """The status, the body and the warnings of the first center that answers."""
        for n in [node] if node else self.centers:
            out = self.http.call(n.ip, 7400, path + "?" + urllib.parse.urlencode(params, doseq=True), "query", timeout=timeout)
            if out[0] not in (0, 503):
                break
        return out

    def get(self, route, node=None, **params):
        code, body, _ = self.ask(route if route[0] == "/" else "/tracefold/v1/" + route, node, **params)
        return json.loads(body) if code in (200, 404) else {}

    def applied(self, through, seconds=240, regions=None):
        """Waits until every region's windows are decided through that time."""
        def ok():
            rs = [r for r in self.get("regions").get("regions", []) if not regions or r["name"] in regions]
            return rs and all(r.get("next") and unix(r["next"]) >= through for r in rs)
        return wait(ok, seconds)

    def __enter__(self): return self

    def __exit__(self, *_):
        for n in self.nodes:
            n.stop()
            n.holder.kill()
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for n in self.nodes:
                os.path.exists(n.log) and shutil.copy(n.log, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.dir, ignore_errors=True)


# ---- the captures, and what they should give

W, LOAD, NS = 60, 310, 10**9
REGIONS, UNSEEN = ["r1", "r2"], "(caller not seen)"
def thread(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
def attrs(o): return {a["key"]: a.get("value", {}) for a in reversed(o.get("attributes", []))}
def draw(*key): return random.Random(zlib.crc32(repr((A.seed,) + key).encode())).random()


class Span:
    __slots__ = "file text res scope trace id parent kind service op start end error region due up kids peer".split()


def read_spans():
    """All spans, with times in ns from the start of the load."""
    out = []
    for name in sorted(os.listdir(A.data + "/traces")):
        traces = collections.defaultdict(list)
        for line in gzip.open(f"{A.data}/traces/{name}"):
            for rs in json.loads(line)["resourceSpans"]:
                res, service = sys.intern(json.dumps(rs["resource"])), attrs(rs["resource"])["service.name"]["stringValue"]
                for ss in rs["scopeSpans"]:
                    scope = sys.intern(json.dumps(ss.get("scope", {})))
                    for j in ss["spans"]:
                        s, at, code = Span(), attrs(j), j.get("status", {}).get("code", 0)
                        s.start, s.end = int(j.pop("startTimeUnixNano")), int(j.pop("endTimeUnixNano"))
                        s.file, s.text, s.res, s.scope, s.service = name, json.dumps(j)[1:], res, scope, service
                        s.trace, s.id, s.parent, s.kind, s.op = j["traceId"], j["spanId"], j.get("parentSpanId", ""), j.get("kind", 0), j.get("name") or "unnamed"
                        s.error = code == 2 or code == 0 and (at.get("error") in ({"boolValue": True}, {"stringValue": "true"}) or any(
                            re.fullmatch(r"5\d\d", at.get(k, {}).get("stringValue", "")) for k in ("http.status_code", "http.response.status_code")))
                        s.peer = at.get("peer.service", {}).get("stringValue")
                        traces[s.trace].append(s)
        ordered = sorted(traces.values(), key=lambda t: min(s.end for s in t))
        zero = min(s.end for s in ordered[0])
        for i, t in enumerate(ordered):
            lo, hi = min(s.end for s in t), max(s.end for s in t)
            shift = 40 * NS - zero if "astronomy" in name else int((i + 0.5) / len(ordered) * (LOAD * NS - (hi - lo))) - lo
            mode, pieces = int(draw(t[0].trace) * 4), {}
            for s in t:
                if s.service not in pieces:
                    x, y = draw(s.trace, s.service, 1), draw(s.trace, s.service, 2)
                    pieces[s.service] = REGIONS[mode if mode < 2 else draw(mode, s.service) < 0.5], y * 100 if x < 0.03 else -y * 90 if x < 0.04 else y * 3
                s.start, s.end, (s.region, lag) = s.start + shift, s.end + shift, pieces[s.service]
                s.due = max(0, min(s.end / NS + lag, LOAD))
            out += t
    return out


def truth(spans, t0):
    once = list({(s.trace, s.id, s.kind, s.service, s.start, s.end): s for s in spans}.values())
    by_id, want, durs = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    for s in once:
        by_id[s.trace, s.id].append(s)
        s.kids = []
    for s in once:  # a server with its client's id is that client's child, and the children of that id are the server's
        ups = [x for x in by_id[s.trace, s.id] if x.kind == 3 and s.kind == 2] or by_id.get((s.trace, s.parent), [])
        s.up = min(ups, key=lambda x: (x.kind != 2, x.service != s.service, abs(x.start - s.start)), default=None)
        s.up and s.up.kids.append(s)
    for s in once:
        at = s.region, (s.end // NS + t0) // W * W
        want[("spans",) + at + (s.service, s.op)] += 1
        want[("errors",) + at + (s.service, s.op)] += s.error
        durs[at + (s.service, s.op)].append(max(s.end - s.start, 0))
        caller = s.up.service if s.up else UNSEEN if s.parent and s.kind in (2, 5) else s.service
        if caller != s.service:
            client = s.up
            while client and client.kind not in (3, 4):
                client = client.up if client.up and client.up.service == caller and client.kind != 2 else None
            want[("arrived calls",) + at + (caller, s.service)] += 1
            want[("calls by callee",) + at + (s.service,)] += 1
            want[("errors of arrived calls",) + at + (caller, s.service)] += s.error
            want[("calls",) + at + (caller,)] += 1
            want[("failed calls",) + at + (caller,)] += s.error or bool(client and client.error)
        set_up = s.up and s.up.kind == 3 and s.up.service == s.service  # the captures' only such span is a dns.lookup
        if s.kind in (3, 4) and not set_up and s.peer != s.service and not any(k.kind == 2 or k.service != s.service for k in s.kids):  # an open call
            want[("calls",) + at + (s.service,)] += 1
            want[("failed calls",) + at + (s.service,)] += s.error
    return want, durs


def fields(b):
    i, out = 0, collections.defaultdict(list)
    def varint():
        nonlocal i
        n = shift = 0
        while True:
            n, shift, i = n | (b[i] & 127) << shift, shift + 7, i + 1
            if b[i - 1] < 128: return n
    while i < len(b):
        tag, n = varint(), varint()
        out[tag >> 3].append(b[i:i + n] if tag & 7 == 2 else n)
        i += n * (tag & 7 == 2)
    return out


def read_profiles():
    for name in sorted(os.listdir(A.data + "/profiles")):
        body = open(f"{A.data}/profiles/{name}", "rb").read()
        top = fields(gzip.decompress(body))
        units = [top[6][fields(t)[2][0]].decode() for t in top[1]]
        def numbers(vs): return [n for v in vs for n in ([v] if isinstance(v, int) else fields(re.sub(rb"(?s)[\x80-\xff]*[\x00-\x7f]", lambda m: b"\x08" + m[0], v))[1])]
        sums = [sum(col) for col in zip(*(numbers(fields(s)[2]) for s in top[2]))]
        samples = sums[units.index("count")]
        nanos = sums[units.index("nanoseconds")] if "nanoseconds" in units else samples * (sum(top[12]) or 10**7)
        yield dict(service=re.sub(r"(-\d)?\.pb\.gz", "", name), body=body, type="wall" if "wall" in name else "cpu", profiles=1, samples=samples, nanos=nanos)


# ---- the run

class Collector(Node):
    def start(self):
        line = (f"TRACEFOLD_TOKEN=$(LC_ALL=C tr -cd '[:graph:]\\n' <site/clients/ingest-{self.group}.token | grep '^[^#]' | tail -n 1 | grep .) && "
                'export TRACEFOLD_TOKEN && exec "$0" --config "$1"')
        with open(f"{self.c.dir}/{self.name}.log", "a") as log:
            self.proc = subprocess.Popen(self.enter + ["sh", "-c", line, OTELCOL, CONFIG], cwd=self.c.dir, stdout=log, stderr=log, env=dict(
                PATH=os.environ["PATH"], GOMAXPROCS="2", TRACEFOLD_EDGES=f"edges.{self.group}.test:4317", TRACEFOLD_CA="site/clients/ca.crt",
                AGENT_HTTP=f"{self.ip}:4318", AGENT_QUEUE=f"{self.c.dir}/{self.name}"))

    def post(self, body):
        h = http.client.HTTPConnection(self.ip, 4318, timeout=10)
        try:
            h.request("POST", "/v1/traces", body, {"Content-Type": "application/json"})
            return h.getresponse().status
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            h.close()


def deliver(post, after=0):
    def run():
        time.sleep(after)
        while True:
            code = post()
            codes.append(code)
            if code == 200 or 400 <= code < 500:
                return code == 200 or wrong["refused for good"].append(code)
            time.sleep(1)
    senders.append(thread(run))


def send():
    r, slots = random.Random(A.seed), collections.defaultdict(list)
    for s in spans:
        slots[int(s.due * 2), s.region].append(s)
    for tick in range(2 * LOAD + 1):
        time.sleep(max(0, T0 + (tick + 1) / 2 - time.time()))
        for region in REGIONS:
            groups = collections.defaultdict(list)
            for s in slots[tick, region]:
                groups[s.res, s.scope].append(f'{{"startTimeUnixNano":"{s.start + T0 * NS}","endTimeUnixNano":"{s.end + T0 * NS}",{s.text}')
            body = '{"resourceSpans":[%s]}' % ",".join('{"resource":%s,"scopeSpans":[{"scope":%s,"spans":[%s]}]}' % (*k, ",".join(v)) for k, v in groups.items())
            posts = [functools.partial(collectors[region].post, body.encode())]
            if tick % 2 == 0:
                p, until = r.choice(pprofs), T0 + max(0, tick // 2 - (r.randrange(100) if r.random() < 0.1 else 0))
                for what in ("profiles", "samples", "nanos"):
                    want[what, region, until // W * W, p["service"], p["type"]] += p[what]
                path = f"/ingest?format=pprof&name={p['service']}%7Bhost=h{tick}%7D&from={until - 10}&until={until}"
                posts.append(lambda region=region, path=path, p=p: c.http.call(random.choice(c.groups[region]).ip, 4318, path, "ingest-" + region, p["body"], "application/octet-stream")[0])
            for post in posts:
                deliver(post)
                r.random() < 0.05 and deliver(post, r.uniform(0, min(90, LOAD - tick / 2)))


def trouble(group):
    r, nodes, kinds = random.Random(f"{A.seed}{group}"), c.groups[group], []
    while True:
        time.sleep(r.uniform(3, 12))
        if time.time() > T0 + LOAD - 35:
            return
        if not kinds:
            kinds = "kill pause isolate peers power".split() + ["link", "collector"] * (group != "center")
            r.shuffle(kinds)
        kind, n, long = kinds.pop(), group != "center" and r.random() < 0.6 and c.leader(group) or r.choice(nodes), r.uniform(5, 30)
        say("fault:", group, kind, n, f"{long:.0f} s")
        faults.append(kind)
        if kind == "collector":
            collectors[group].signal(signal.SIGSTOP); time.sleep(long / 2); collectors[group].stop(); collectors[group].start()
        elif kind in ("kill", "power"):
            some = [n] if kind == "kill" else nodes
            [x.signal(9) for x in some]; [x.stop() for x in some]; time.sleep(long); [x.start() for x in some]
        elif kind == "pause":
            n.signal(signal.SIGSTOP); time.sleep(long); n.signal(signal.SIGCONT)
        else:
            pairs = c.cut(nodes, c.centers) if kind == "link" else c.cut([n], c.nodes if kind == "isolate" else nodes)
            kind == "isolate" and sh("ip", "link", "set", "v" + n.ip.split(".")[-1], "nomaster")  # from its senders too
            time.sleep(min(long + 50 * (kind == "link"), max(5, T0 + LOAD - time.time())))
            kind == "isolate" and sh("ip", "link", "set", "v" + n.ip.split(".")[-1], "master", "br0")
            c.heal(pairs)
        wait(lambda: all(x.ready() for x in nodes), 30)


def counts(node, w, routes=("operations", "edges", "profiles")):
    """The counts of one window, and the answers that they are from. None if a route did not answer."""
    got, js = collections.Counter(), {x: c.get(x, node, timeout=10, **{"from": w, "to": w + W}, **{"peers": "true"} if x == "edges" else {}) for x in routes}
    if not all(js.values()):
        return None, js
    for route, j in js.items():
        for o in j[route] or []:
            at = o["region"], w
            if route == "operations":
                got[("spans",) + at + (o["service"], o["operation"])] += o["count"]
                got[("errors",) + at + (o["service"], o["operation"])] += o["errors"]
            elif route == "profiles":
                for what in ("profiles", "samples", "nanos"):
                    got[(what,) + at + (o["service"], o["type"])] += o[what]
            else:
                got[("calls",) + at + (o["caller"],)] += o["calls"]
                got[("failed calls",) + at + (o["caller"],)] += o["failed"]
                if o.get("callee_type", "service") in ("", "service"):
                    got[("arrived calls",) + at + (o["caller"], o["callee"])] += o["count"]
                    got[("calls by callee",) + at + (o["callee"],)] += o["count"]
                    got[("errors of arrived calls",) + at + (o["caller"], o["callee"])] += o["errors"]
    return got, js


def watch():
    most = collections.defaultdict(collections.Counter)
    while watching:
        time.sleep(0.5)
        n, w = random.choice(c.centers), random.choice([w for w in WINDOWS if w <= max(time.time() - W, WINDOWS[0])])
        ws = c.get("windows", n, timeout=3).get("windows", [])
        for r in REGIONS:
            states = "".join(x["state"][0] for x in ws if x["region"] == r)
            re.fullmatch("a*p*", states) or wrong["order of windows"].append((clock(time.time()), n, r, states))
        got = counts(n, w, ("operations", "profiles"))[0] if ws else None
        if got is not None:
            held["answers during the run"] += 1
            for k in set(got) | set(most[w]):
                most[w][k] <= got[k] <= want[k] or wrong["during the run"].append((clock(time.time()), n, k, got[k], "before", most[w][k], "truth", want[k]))
            most[w] = got


def of_shared_ids(k): return k[0] in ("calls", "arrived calls") and set(k[3:]) <= zipkin


def settled():
    got = sum((counts(c.centers[0], w)[0] or collections.Counter() for w in WINDOWS), collections.Counter())
    return all(got[k] == want[k] or of_shared_ids(k) for k in set(got) | set(want))


def compare(where, got, expected):
    for k in sorted(set(got) | set(expected)):
        held[k[0]] += 1
        if got[k] != expected[k]:
            marked = any(m["region"] == k[1] and "share an id" in m["reason"] for m in kept.get((where, k[2]), {}).get("edges", {}).get("incomplete") or [])
            wrong[SHARED if of_shared_ids(k) and marked else k[0]].append(f"{where} {k[1]} {clock(k[2])} {k[3:]}: {got[k]}, and should be {expected[k]}")


def check():
    rows = collections.Counter({k: v for k, v in want.items() if k[0] in ("spans", "errors")})
    for n in c.centers:
        total = collections.Counter()
        for w in [WINDOWS[0] - W] + WINDOWS:
            got, js = counts(n, w)
            kept[n.name, w] = js
            got is None and wrong["no answer"].append((n, clock(w)))
            total.update(got or {})
            for o in js["operations"].get("operations") or []:
                d = sorted(durs[o["region"], w, o["service"], o["operation"]])
                for q, name in ((0.5, "p50_ns"), (0.99, "p99_ns")) if len(d) == o["count"] else ():
                    true = d[max(math.ceil(q * len(d) - 1e-9), 1) - 1]
                    held["percentiles"] += 1
                    abs(o[name] - true) <= true * max(0.01101, o.get("coarsened") and o["error"] or 0) + 1 or wrong["percentiles"].append((clock(w), o, true))
        compare(n.name, total, want)
        got = collections.Counter()
        j = c.get("/api/v1/query_range", n, query="sum by (region,service_name,span_name,status_code)(increase(traces_span_metrics_calls_total[60s]))",
                  start=WINDOWS[0] + W, end=WINDOWS[-3] + W, step=W)  # a graph may hold back its last windows for late spans
        for se in j.get("data", {}).get("result", []):
            m = se["metric"]
            for t, v in se["values"]:
                for what in ["spans"] + ["errors"] * (m["status_code"] == "STATUS_CODE_ERROR"):
                    got[what, m["region"], int(t) - W, m["service_name"], m["span_name"]] += round(float(v), 3)
        compare(n.name + " PromQL", got, collections.Counter({k: v for k, v in rows.items() if k[2] <= WINDOWS[-3]}))
    code, body, _ = c.ask("/tracefold/v1/export", timeout=60, **{"from": WINDOWS[0], "to": WINDOWS[-1] + W})
    got = collections.Counter()
    for line in body.splitlines() if code == 200 else []:
        for rs in json.loads(line)["resourceSpans"]:
            res = attrs(rs["resource"])
            for j in (j for ss in rs["scopeSpans"] for j in ss["spans"]):
                for what in ["spans"] + ["errors"] * (j.get("status", {}).get("code") == 2):
                    got[what, res["cloud.region"]["stringValue"], int(j["endTimeUnixNano"]) // NS // W * W, res["service.name"]["stringValue"], j["name"]] += 1
    compare("export", got, rows)


private()
started = time.time()
CONFIG = os.path.abspath(A.config or next((x for x in (os.path.dirname(BIN) + "/../deploy/collector.yaml", "deploy/collector.yaml") if os.path.exists(x)), "") or sys.exit("give --config"))
OTELCOL = os.path.abspath(shutil.which(A.otelcol) or sys.exit("give --otelcol"))
os.makedirs(A.tmp, exist_ok=True)
spans, pprofs = read_spans(), list(read_profiles())
zipkin, SHARED = {s.service for s in spans if "zipkin" in s.file}, "callers in the Zipkin capture, in windows that are marked for shared ids"
wrong, held, senders, codes, faults, kept, watching = collections.defaultdict(list), collections.Counter(), [], [], [], {}, True
with Cluster({r: 3 for r in REGIONS}, flags=["--disk-bytes", "2GiB"] + [x for r in REGIONS for x in ("--shared-name", f"{r}=edges.{r}.test")]) as c:
    hosts = "127.0.0.1 localhost\n" + "".join(f"{n.ip} edges.{r}.test\n" for r in REGIONS for n in c.groups[r])
    for name, text in (("hosts", hosts), ("resolv.conf", "nameserver 127.0.0.1\n")):  # only in this script's own mount namespace
        with open(f"{c.dir}/{name}", "w") as f:
            f.write(text)
        sh("mount", "--bind", f"{c.dir}/{name}", "/etc/" + name)
    collectors = {r: Collector(c, r + "-collector", r, 201 + i) for i, r in enumerate(REGIONS)}
    try:
        c.start()
        [x.start() for x in collectors.values()]
        wait(lambda: all(x.post(b"{}") == 200 for x in collectors.values()), 20) or sys.exit("a Collector did not start")
        T0 = int(time.time()) + 6
        WINDOWS = list(range(T0 // W * W, T0 + LOAD + 1, W))
        (want, durs), kept["T0"] = truth(spans, T0), T0
        say(f"replaying {len(spans)} spans with {CONFIG}")
        watcher = thread(watch)
        [t.join() for t in [thread(send)] + [thread(trouble, g) for g in c.groups if not A.control]]
        for x in c.nodes + list(collectors.values()):
            x.alive() or (wrong["ended by itself"].append(x.name), x.start())
        wait(lambda: not any(t.is_alive() for t in senders), 40) or wrong["never acknowledged"].append(sum(t.is_alive() for t in senders))
        say("all is sent; answers:", dict(collections.Counter(codes)))
        limit = min(T0 + LOAD + 180, started + 545)  # the promise allows 180 s
        c.applied(WINDOWS[-1] + W, limit - time.time()) or wrong["not applied in time"].append(c.get("regions"))
        while time.time() < limit and not settled():
            time.sleep(3)
        watching = False
        watcher.join()
        check()
        for x in c.get("windows").get("windows", []):
            if x["incomplete"] or x["coarsened"]:
                say("marked:", x["region"], x["start"][11:19], x["incomplete"], {str(s["gave_up"]) for s in x.get("coarsened_services") or []} or "")
    finally:
        [(x.stop(), x.holder.kill()) for x in collectors.values()]
        if A.keep:
            sh("sh", "-c", 'mkdir -p "$1" && cp "$0"/*.log "$1"', c.dir, A.keep)
            pickle.dump(kept, open(A.keep + "/answers.pickle", "wb"))
sums = collections.Counter()
for k, v in want.items():
    sums[k[0]] += v
say(f"{len(faults)} faults, {time.time() - started:.0f} s\n truth: {dict(sums)}\n comparisons: {dict(held)}")
for kind, lines in wrong.items():
    print(f"WRONG {kind}: {len(lines)}", *[str(x)[:400] for x in lines[:40 if A.keep else 8]], sep="\n    ")
print("FAILED: " + "; ".join(wrong) if wrong else "every count is exact")
sys.exit(1 if wrong else 0)
