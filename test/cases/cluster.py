"""Real tracefold processes, each in its own network namespace, on one bridge.

Needs Linux, root, iproute2 and util-linux. The binary is $TRACEFOLD. Everything lives on a tmpfs
of the script's own and in private namespaces. $KEEP_LOGS names a folder for the nodes' logs.

A folder's lib.py imports all of this, and adds or overrides what only its scripts need.
"""
import collections, ctypes, datetime, functools, http.client, json, os, random, re, shutil, signal, socket, ssl
import struct, subprocess, sys, tempfile, threading, time, urllib.parse

BIN = os.environ.get("TRACEFOLD")
CONTROL = "--control" in sys.argv
RING_ONLY = 'span:parentID != "0000000000000001"'  # every span meets it, and only the rings can tell


def private():
    BIN or sys.exit("set TRACEFOLD to the binary")
    if os.environ.get("TF_PRIVATE") != "1":
        os.environ["TF_PRIVATE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable] + sys.argv)


def sh(*argv, check=True, timeout=120):
    p = subprocess.run([str(a) for a in argv], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
    if check and p.returncode:
        raise RuntimeError(f"{argv}: {p.stdout}")
    return p.stdout.strip()


def option(name, default): return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
def thread(f, *args): t = threading.Thread(target=f, args=args, daemon=True); t.start(); return t


def give_up(why):
    say("NO VERDICT:", why)
    sys.exit(2)


def verdict(broken, text):
    say(("BUG: " if broken else "OK: ") + text)
    sys.exit(1 if broken else 0)


def clock(t): return time.strftime("%H:%M:%S", time.gmtime(t))
def say(*a): print(clock(time.time()), *a, flush=True)


@functools.lru_cache(100000)
def unix(s):
    m = re.search(r"\.\d+", s)
    return datetime.datetime.fromisoformat(re.sub(r"\.\d+", "", s).replace("Z", "+00:00")).timestamp() + (float(m[0]) if m else 0)


def wait(ok, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if result := ok():
            return result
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
        self.bin = cluster.bin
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
                self.proc = subprocess.Popen(self.enter + [self.bin, self.role, "--config", self.config], stdout=log, stderr=log, env=self.c.node_environment())

    def alive(self): return self.proc is not None and self.proc.poll() is None
    def signal(self, s): self.alive() and self.proc.send_signal(s)

    def stop(self, s=9):
        if self.alive():
            self.proc.send_signal(s)
            self.proc.wait(90)

    def ready(self): return self.c.http.call(self.ip, self.port, "/readyz", "monitor", timeout=2)[0] == 200
    def tool(self, *args): return sh(*self.enter, self.bin, *args, "--config", self.config, check=False)

    def status(self):
        code, body, _ = self.c.http.call(self.ip, 4318, "/tracefold/v1/status", "monitor", timeout=2)
        return json.loads(body) if code == 200 else {}

    def metric(self, name):
        text = self.c.http.call(self.ip, self.port, "/metrics", "monitor")[1].decode()
        return sum(float(l.split()[-1]) for l in text.splitlines() if re.match(re.escape(name) + r"[ {]", l))

    def set(self, key, value):
        lines = [l for l in open(self.config) if not l.startswith(key + ":")]
        open(self.config, "w").write("".join(lines) + f"{key}: {value}\n")

    def logged(self, pattern): return re.findall(pattern, open(self.log, errors="replace").read())

    def backup(self, name="old"):
        """Copies the data directory. The node must be stopped or paused."""
        shutil.rmtree(f"{self.dir}/{name}", ignore_errors=True)
        sh("cp", "-a", "--sparse=always", self.data, f"{self.dir}/{name}", check=False)

    def restore(self, name="old"):
        self.wipe()
        os.rename(f"{self.dir}/{name}", self.data)

    def wipe(self): shutil.rmtree(self.data, ignore_errors=True)


class Cluster:
    node_class, tmpfs_size, first_center = Node, "16g", 101

    def __init__(self, regions, centers=3, window=60, grace=20, flags=(), binary=None, memory="512MiB"):
        private()
        self.bin = binary or BIN
        self.dir, self.window, self.grace, self.nodes = tempfile.mkdtemp(prefix="tracefold-"), window, grace, []
        self.cuts, self.lock = collections.Counter(), threading.Lock()
        sh("mount", "-t", "tmpfs", "-o", "size=" + self.tmpfs_size, "tmpfs", self.dir)
        for s in (signal.SIGTERM, signal.SIGINT):
            signal.signal(s, lambda *_: sys.exit(2))
        for line in ("link set lo up", "link add name br0 type bridge", "addr add 10.7.0.254/24 dev br0", "link set br0 up"):
            sh("ip", *line.split())
        numbers = self.edge_numbers(regions)
        hosts = lambda ns: ",".join(f"10.7.0.{n}" for n in ns)
        sh(self.bin, "init", "--dir", self.dir + "/site", "--center", hosts(range(self.first_center, self.first_center + centers)),
           *[x for r, ns in numbers.items() for x in ("--region", f"{r}={hosts(ns)}")],
           "--data-dir", "data", "--window", f"{window}s", "--grace", f"{grace}s", "--memory-bytes", memory, *flags)
        self.http = Client(self.dir + "/site")
        self.groups = {r: [self.node_class(self, f"{r}-edge-{i + 1}", r, n) for i, n in enumerate(ns)] for r, ns in numbers.items()}
        self.centers = self.groups["center"] = [self.node_class(self, f"center-{i + 1}", "center", self.first_center + i) for i in range(centers)]
        self.nodes = [n for g in self.groups.values() for n in g]

    def edge_numbers(self, regions):
        """The last number of each edge's address, by region."""
        return {r: [10 * (k + 1) + i + 1 for i in range(n)] for k, (r, n) in enumerate(regions.items())}

    def node_environment(self): return dict(os.environ, GOMAXPROCS="3")

    def start(self):
        for n in self.nodes:
            n.start()
        wait(lambda: all(n.ready() for n in self.nodes), 120) or give_up("the cluster did not start")

    def at(self, second):
        """Sleeps until that second of a window."""
        time.sleep((second - time.time()) % self.window)

    def leader(self, region):
        for n in self.groups[region]:
            name = n.status().get("leader")
            if name:
                return next(e for e in self.nodes if e.name == name)

    def through(self, region="r1", nodes=None):
        """The end of the region's last decided window, by the center node that is furthest, or None if none answers."""
        answers = [self.ask("/tracefold/v1/regions", n, timeout=8) for n in nodes or self.centers]
        return max((unix(r["next"]) for code, body, _ in answers if code == 200 for r in json.loads(body)["regions"] if r["name"] == region and r.get("next")), default=None)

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

    def send(self, region, spans, node=None, patience=60):
        """Sends until an edge acknowledges."""
        body, end = otlp(spans), time.time() + patience
        while time.time() < end:
            if self.http.call((node or random.choice(self.groups[region])).ip, 4318, "/v1/traces", "ingest-" + region, body)[0] == 200:
                return time.time()
            time.sleep(0.2)
        give_up("no edge took the request")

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
        sh("umount", "-l", self.dir, check=False)
        shutil.rmtree(self.dir, ignore_errors=True)


def span(service, op, end, dur=0.01, kind=2, parent=None, error=False, attrs=None, res=None, rnd=random):
    """Times are in seconds. Kinds: 1 internal, 2 server, 3 client, 4 producer, 5 consumer."""
    return dict(service=service, op=op, end=int(end * 1e9), dur=int(dur * 1e9), kind=kind, error=error, attrs=attrs or {}, res=res or {},
                trace=parent["trace"] if parent else "%032x" % rnd.getrandbits(128), id="%016x" % (rnd.getrandbits(63) + 1),
                parent=parent["id"] if parent else "")


def otlp(spans):
    def value(v):
        if isinstance(v, (list, dict)):
            return {"arrayValue": {"values": [value(x) for x in v]}} if isinstance(v, list) else {"kvlistValue": {"values": pairs(v)}}
        return {{bool: "boolValue", int: "intValue", float: "doubleValue", str: "stringValue"}[type(v)]: v}
    pairs = lambda d: [{"key": k, "value": value(v)} for k, v in d.items()]
    groups = collections.defaultdict(list)
    for s in spans:
        groups[s["service"], tuple(s["res"].items()), s.get("scope", "case")].append(dict(
            traceId=s["trace"], spanId=s["id"], parentSpanId=s["parent"], name=s["op"], kind=s["kind"], status={"code": 2 * s["error"]},
            startTimeUnixNano=str(s["end"] - s["dur"]), endTimeUnixNano=str(s["end"]), attributes=pairs(s["attrs"]), **s.get("more", {})))
    return json.dumps({"resourceSpans": [{"resource": {"attributes": pairs({"service.name": svc, **dict(res)})},
                                          "scopeSpans": [{"scope": {"name": scope}, "spans": list_}]} for (svc, res, scope), list_ in groups.items()]})


class Load:
    """Sends a batch at a steady pace to any of the targets, and tries again, at any of them, until one acknowledges it."""

    def __init__(self, cluster, region="r1", every=0.25, size=20, timeout=5):
        self.c, self.region, self.timeout, self.targets = cluster, region, timeout, list(cluster.groups[region])
        self.spans, self.acks, self.tries, self.open, self.going, self.began = [], [], [], set(), True, time.time()
        thread(self.run, every, size)

    def run(self, every, size):
        while self.going:
            if len(self.open) < 40:
                batch = [span("shop", f"op{k % 10}", time.time(), random.uniform(0.001, 0.1)) for k in range(size)]
                self.open.add(id(batch))
                thread(self.deliver, batch)
            time.sleep(every)

    def deliver(self, batch):
        body, code = otlp(batch), 0
        while code != 200:
            n, t0 = random.choice(self.targets), time.time()
            code, text, _ = self.c.http.call(n.ip, 4318, "/v1/traces", "ingest-" + self.region, body, timeout=self.timeout)
            self.tries.append((t0, time.time(), n, code, "" if code == 200 else re.sub(r'.*"message":"([^"]*)".*', r"\1", text.decode(errors="replace")).strip()))
            code == 200 or time.sleep(1)
        self.spans += [s["end"] for s in batch]
        self.acks.append((time.time(), batch[0]["end"] / 1e9))
        self.open.discard(id(batch))

    def answers(self, since, nodes=None):
        return collections.Counter((code, text) for _, t1, n, code, text in list(self.tries) if t1 >= since and (not nodes or n in nodes))

    def finish(self, patience=180):
        """Stops the load, waits for the center, and returns the windows whose counts differ from what was acknowledged. Sets `marks`."""
        c, self.going = self.c, False
        wait(lambda: not self.open, patience)
        c.applied(time.time() + c.window, patience, [self.region])
        want = collections.Counter(end // 10**9 // c.window * c.window for end in self.spans)
        got = {int(unix(w["start"])): w for w in c.get("windows").get("windows", []) if w["region"] == self.region and unix(w["end"]) > self.began}
        self.marks = {t: w["incomplete"] for t, w in got.items() if w.get("incomplete") and t > self.began}
        wrong = {t: (want[t], got.get(t, {}).get("spans", 0)) for t in set(want) | set(got) if want[t] != got.get(t, {}).get("spans", 0)}
        say(f"{len(self.spans)} spans were acknowledged and {sum(w.get('spans', 0) for w in got.values())} counted; {len(wrong)} windows differ, and {len(self.marks)} are marked")
        return wrong


def workload(c, region, rate, seconds, *flags, binary=None, nodes=None):
    """Starts `tracefold load` against a region."""
    edges = [x for n in nodes or c.groups[region] for x in ("--edge", f"{region}={n.ip}")]
    return subprocess.Popen([binary or BIN, "load", *edges, "--rate", str(rate), "--duration", f"{seconds}s", "--ca", c.dir + "/site/clients/ca.crt", *map(str, flags)],
                            env=dict(os.environ, TRACEFOLD_TOKEN=c.http.token("ingest-" + region), GOMAXPROCS="2"), stdout=open(f"{c.dir}/load-{region}.log", "a"), stderr=subprocess.STDOUT)


def start_with_clock(node, ahead):
    """Starts a node whose wall clock is some seconds ahead. Only that process's own copy of the vDSO is changed, so it needs x86-64."""
    libc = ctypes.CDLL(None, use_errno=True)
    def vdso(pid): return [int(x, 16) for x in re.search(r"(?m)^(\w+)-(\w+) .*\[vdso\]", open(f"/proc/{pid}/maps").read()).groups()]
    offset = ctypes.cast(getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime"), ctypes.c_void_p).value - vdso("self")[0]
    net = os.open(f"/proc/{node.holder.pid}/ns/net", os.O_RDONLY)
    with open(node.log, "a") as log:  # it stops before its first instruction
        node.proc = subprocess.Popen([node.bin, node.role, "--config", node.config], stdout=log, stderr=log,
                                     env=dict(node.c.node_environment(), TRACEFOLD_TIMERS_RELAXED="1"),  # or it starts itself again, with the true clock
                                     preexec_fn=lambda: (libc.setns(net, 0), libc.ptrace(0, 0, None, None)))
    os.waitpid(node.proc.pid, 0)
    first, last = vdso(node.proc.pid)
    with open(f"/proc/{node.proc.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(last - 32)  # make the system call, and add to the seconds of clock 0
        memory.write(b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x07\x48\x81\x06" + struct.pack("<i", ahead) + b"\xc3")
        memory.seek(first + offset)
        memory.write(b"\xe9" + struct.pack("<i", last - 32 - (first + offset + 5)))
    libc.ptrace(17, node.proc.pid, None, None)
