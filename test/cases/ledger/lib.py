"""Shared by the scripts in this folder: a cluster of real processes, an OTLP sender, and queries.

The binary comes from $TRACEFOLD. Everything listens on loopback, and lives in a temporary directory.
"""
import datetime, json, os, random, shutil, signal, subprocess, sys, tempfile, time, urllib.error, urllib.parse, urllib.request

BIN = os.environ.get("TRACEFOLD") or sys.exit("set TRACEFOLD to the binary")
CONTROL = "--control" in sys.argv
_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
T0 = time.time()


def say(*a):
    print("[%4.0fs]" % (time.time() - T0), *a, flush=True)


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def unix(s):
    return datetime.datetime.fromisoformat(s[:19] + "+00:00").timestamp()


def http(url, body=None, timeout=35, headers=None):
    try:
        with _open(urllib.request.Request(url, body, headers or {"Content-Type": "application/json"}), timeout=timeout) as r:
            return r.status, r.read(), r.headers
    except urllib.error.HTTPError as e:
        return e.code, e.read(), e.headers
    except Exception as e:
        return 0, str(e).encode(), {}


class Cluster:
    """`cluster up` writes the configuration. `settings` adds documented keys to it, by role or by the start of a node's name."""

    def __init__(self, *flags, settings=None):
        self.flags, self.settings, self.procs = [str(f) for f in flags], settings or {}, {}

    def __enter__(self):
        self.dir = tempfile.mkdtemp(prefix="tracefold-")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self._up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _up(self):
        up = subprocess.Popen([BIN, "cluster", "up", "--dir", self.dir, *self.flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            for line in up.stdout:
                if "ready" in line:
                    break
            else:
                raise RuntimeError("cluster up failed: " + line)
        finally:
            up.send_signal(signal.SIGINT)
            up.communicate()
        self.nodes = {n["name"]: n for n in json.load(open(self.dir + "/cluster.json"))["nodes"]}
        for name, n in self.nodes.items():
            open(n["log"], "w").close()
            if n["role"] != "link":
                shutil.rmtree(n["data_dir"])  # start afresh, with the settings
                for who, keys in self.settings.items():
                    if who == n["role"] or name.startswith(who):
                        self.configure(name, **keys)
        self.before_start()
        for name in self.nodes:
            self.start(name)
        self.ready()

    def before_start(self):
        pass

    def configure(self, name, **keys):
        path = self.nodes[name]["command"][-1]
        lines = [l for l in open(path) if l.split(":")[0] not in keys]
        open(path, "w").writelines(lines + ["%s: %s\n" % kv for kv in keys.items()])

    def start(self, name):
        n = self.nodes[name]
        with open(n["log"], "a") as log:
            self.procs[name] = subprocess.Popen(n["command"], stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS="2"))

    def ready(self, *names):
        for name in names or self.nodes:
            for _ in range(600):
                if http("http://%s/readyz" % self.nodes[name]["http"], timeout=2)[0] == 200:
                    break
                time.sleep(0.2)
            else:
                raise RuntimeError(name + " is not ready: " + self.log(name)[-2000:])

    def send_signal(self, name, sig):
        self.procs[name].send_signal(sig)

    def kill(self, name, sig=signal.SIGKILL):
        p = self.procs.pop(name)
        p.send_signal(sig)
        p.wait()

    def log(self, name):
        return open(self.nodes[name]["log"]).read()

    def __exit__(self, *_):
        for name in list(self.procs):
            self.kill(name)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for n in getattr(self, "nodes", {}).values():
                shutil.copy(n["log"], os.environ["KEEP_LOGS"])
        shutil.rmtree(self.dir, ignore_errors=True)

    def named(self, role, region=None):
        return [k for k, n in self.nodes.items() if n["role"] == role and region in (None, n["region"])]

    def link(self, region, what):
        assert http("http://%s/%s" % (self.nodes[region + "-link"]["http"], what), b"")[0] == 200

    def offer(self, region, body):
        """One try. It returns the HTTP status and body."""
        edge = random.choice([e for e in self.named("edge", region) if e in self.procs] or self.named("edge", region))
        return http("http://%s/v1/traces" % self.nodes[edge]["http"], body, timeout=10)[:2]

    def encode(self, spans):
        return request(spans)

    def send(self, region, spans, patience=120):
        """Sends until the spans are acknowledged."""
        body = self.encode(spans)
        for _ in range(patience * 2):
            status, text = self.offer(region, body)
            if status == 200:
                return
            time.sleep(0.5)
        raise RuntimeError("not acknowledged: %s %s" % (status, text))

    def raw(self, path, center=None, **params):
        for _ in range(60):
            at = center or random.choice([c for c in self.named("center") if c in self.procs])
            status, body, headers = http("http://%s%s?%s" % (self.nodes[at]["http"], path, urllib.parse.urlencode(params)))
            if status not in (0, 503):
                break
            time.sleep(0.5)
        if status != 200:
            raise RuntimeError("%s: %s %s" % (path, status, body))
        return body, headers

    def get(self, route, center=None, **params):
        return json.loads(self.raw(route if route[0] == "/" else "/tracefold/v1/" + route, center, **params)[0])

    def regions(self):
        return {r["name"]: r for r in self.get("regions")["regions"]}

    def delivered(self, t, *regions, patience=300):
        """Waits until the regions have delivered the window that holds t."""
        for _ in range(patience * 2):
            known = self.regions()
            if all("next" in known[r] and unix(known[r]["next"]) > t for r in regions or known):
                return
            time.sleep(0.5)
        raise RuntimeError("not delivered")

    def metric(self, name, metric):
        text = http("http://%s/metrics" % self.nodes[name]["http"], timeout=5)[1].decode()
        return sum(float(l.split()[-1]) for l in text.splitlines() if l.startswith((metric + " ", metric + "{")))


def new_id(n):
    return "%0*x" % (2 * n, random.getrandbits(8 * n) | 1)


INTERNAL, SERVER, CLIENT, PRODUCER, CONSUMER = 1, 2, 3, 4, 5


def span(service, name, end, duration=0.01, kind=SERVER, parent=None, error=False, attrs=None):
    """`end` is in Unix seconds."""
    e = int(end * 1e9)
    s = {"traceId": parent[1]["traceId"] if parent else new_id(16), "spanId": new_id(8), "name": name, "kind": kind,
         "startTimeUnixNano": str(e - int(duration * 1e9)), "endTimeUnixNano": str(e)}
    if parent:
        s["parentSpanId"] = parent[1]["spanId"]
    if error:
        s["status"] = {"code": 2}
    if attrs:
        s["attributes"] = [{"key": k, "value": {"stringValue": v}} for k, v in attrs.items()]
    return service, s


def request(spans):
    by = {}
    for service, s in spans:
        by.setdefault(service, []).append(s)
    return json.dumps({"resourceSpans": [
        {"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": k}}]}, "scopeSpans": [{"spans": v}]}
        for k, v in by.items()]}).encode()


def verdict(broken, text):
    say(("BUG: " if broken else "OK: ") + text)
    sys.exit(1 if broken else 0)


def labelled(data):
    """A file's bytes, or its label if that is compressed, which needs the program zstd."""
    _, magic, packed = data.rpartition(b"TFLL")
    return subprocess.run(["zstd", "-dc"], input=packed[packed.find(b"\x28\xb5\x2f\xfd"):], capture_output=True).stdout if magic else data


def stored(c, node, name):
    """The paths of a center node's stored files whose label starts with a name."""
    folder = c.nodes[node]["data_dir"] + "/store/"
    found = []
    for f in os.listdir(folder):
        try:
            if b'"Name":"' + name.encode() in labelled(open(folder + f, "rb").read()).split(b'"File":')[-1]:
                found.append(folder + f)
        except OSError:
            pass
    return found


def flip(path, at=80):
    with open(path, "r+b") as f:
        f.seek(at)
        b = f.read(1)
        f.seek(at)
        f.write(bytes([b[0] ^ 1]))
