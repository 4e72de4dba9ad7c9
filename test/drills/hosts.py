"""A region and its center on one machine. Each node has its own network namespace and its own ext4 disk.

All packets pass through this process's namespace, which drops those of a cut and sends the link's through `carry`.
"""
import argparse, collections, contextlib, datetime, fcntl, glob, http.client, json, os, random, select, shutil, signal, ssl, struct, subprocess, sys, threading, time, urllib.request

EDGES, CENTERS, SENDERS = "10.7.1", "10.7.2", "10.7.3"
LINK = [(EDGES + ".0/24", CENTERS + ".0/24")]
RECOVERY = 180  # seconds after the last fault, and the oldest that data may then be


def arguments(doc):
    p = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    p.add_argument("--tracefold", required=True, type=os.path.abspath, help="the binary")
    p.add_argument("--audit", required=True, type=os.path.abspath, help="the binary of test/audit/cmd")
    p.add_argument("--cores", required=True, nargs="+", help="each edge's cores, such as 0,1 2,3 4,5")
    p.add_argument("--out", required=True, type=os.path.abspath, help="a new folder for logs and records")
    p.add_argument("--in-memory", type=int, default=0, help="how many edges have their disk in memory, if the machine's own is too small or slow for all")
    return isolate(p.parse_args())


def isolate(args):
    """Starts this program again with a network and mounts of its own."""
    if not os.environ.get("IN_DRILL"):
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-u", *sys.argv], dict(os.environ, IN_DRILL="1"))
    return args


def sh(*words):
    subprocess.run([str(w) for w in words], check=True, stdout=subprocess.DEVNULL)


def say(*words):
    sys.stdout.write(" ".join(map(str, [time.strftime("%H:%M:%S", time.gmtime()), *words])) + "\n")  # in one piece, as several threads write


def unix(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def carry(tun):
    """The link: 20 Mbit/s and 75 ms each way, a queue of 200 ms, and 0.5% loss."""
    flying, free = collections.defaultdict(collections.deque), collections.defaultdict(float)
    while True:
        due = min((q[0][0] for q in flying.values() if q), default=time.monotonic() + 1)
        if select.select([tun], [], [], max(0, due - time.monotonic()))[0]:
            packet, now = os.read(tun, 65536), time.monotonic()
            way = packet[12:15]
            if random.random() >= 0.005 and free[way] < now + 0.2:
                free[way] = max(free[way], now) + len(packet) * 8 / 20e6
                flying[way].append((free[way] + 0.075, packet))
        for q in flying.values():
            while q and q[0][0] <= time.monotonic():
                os.write(tun, q.popleft()[1])


class Host:
    def __init__(self, site, name, ip):
        self.site, self.name, self.ip = site, name, ip
        holder = site.spawn("sleep", ["unshare", "-n", "sleep", "infinity"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.enter = ["nsenter", "-t", holder.pid, "-n"]
        sh("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
        for line in (f"addr add 10.7.0.1 peer {ip} dev {name}", f"link set {name} up"):
            sh("ip", *line.split())
        for line in (f"addr add {ip} peer 10.7.0.1 dev eth0", "link set eth0 up", "link set lo up", "route add 10.7.0.0/16 via 10.7.0.1"):
            sh(*self.enter, "ip", *line.split())


class Node(Host):
    def __init__(self, site, name, ip, role, prefix, disk, in_memory=False):
        super().__init__(site, name, ip)
        self.role, self.prefix, self.disk, self.dir = role, prefix, disk, f"{site.out}/site/{name}"
        self.program = site.args.tracefold
        self.data, self.image = self.dir + "/data", f"{site.out}/{'memory' if in_memory else 'disks'}/{name}"
        self.url = f"https://{ip}:{4318 if role == 'edge' else 7400}"
        os.mkdir(self.data)
        self.format()
        self.boot()

    def format(self):
        open(self.image, "w").close()
        os.truncate(self.image, self.disk)
        sh("mkfs.ext4", "-q", "-m", "0", self.image)

    def boot(self):
        loop = subprocess.check_output(["losetup", "--find", "--show", "--direct-io=on", self.image], text=True).strip()  # or all is cached twice
        sh("mount", "-o", "discard", loop, self.data)
        sh("losetup", "--detach", loop)  # once it is unmounted
        self.start()

    def start(self):
        self.process = self.site.spawn(self.name, [*self.enter, *self.prefix, self.program, self.role, "--config", self.dir + "/node.yaml"])

    def lose_power(self):
        """What was not synced is gone."""
        self.process.send_signal(signal.SIGSTOP)
        disk = os.open(self.data, os.O_RDONLY)
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the log
        os.close(disk)
        self.process.kill()
        self.process.wait()
        sh("umount", self.data)

    def use(self):
        status = dict(line.split(":", 1) for line in open(f"/proc/{self.process.pid}/status"))
        disk = os.statvfs(self.data)
        return dict(mib=int(status["VmRSS"].split()[0]) >> 10, threads=int(status["Threads"]), files=len(os.listdir(f"/proc/{self.process.pid}/fd")),
                    disk_mib=(disk.f_blocks - disk.f_bfree) * disk.f_frsize >> 20)


class Site:
    def __init__(self, args, centers, disk):
        self.args, self.out, self.children, self.size = args, args.out, [], (centers, disk)
        self.ca = self.out + "/site/clients/ca.crt"

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        os.makedirs(self.out + "/disks")
        try:
            self.start(*self.size)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
        shutil.rmtree(self.out + "/disks")

    def prepare(self, regions):
        """Makes the folder for disks in memory, and puts the link between the center's subnet and each of these."""
        os.mkdir(self.out + "/memory")
        sh("mount", "-t", "tmpfs", "tmpfs", self.out + "/memory")  # goes with this process's mount namespace
        sh("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0")
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"wan", 0x1001))  # TUNSETIFF: bare IP packets
        self.spawn("link", [sys.executable, "-c", f"import hosts; hosts.carry({tun})"], pass_fds=[tun], cwd=sys.path[0])
        for line in ("link set lo up", "link set wan up", "route add default dev wan table 7", "rule add pref 2 iif wan lookup main",
                     *(f"rule add pref 3 from {a}.0/24 to {b}.0/24 lookup 7" for region in regions for a, b in ((region, CENTERS), (CENTERS, region)))):
            sh("ip", *line.split())

    def start(self, centers, disk):
        self.prepare([EDGES])
        edges, centers = [f"{EDGES}.{i + 1}" for i in range(len(self.args.cores))], [f"{CENTERS}.{i + 1}" for i in range(centers)]
        sh(self.args.tracefold, "init", "--dir", self.out + "/site", "--data-dir", "data",
           "--center", ",".join(centers), "--region", "r1=" + ",".join(edges))
        self.senders = Host(self, "senders", SENDERS + ".1")
        self.centers = [Node(self, f"center-{i + 1}", ip, "center", ["env", "GOMAXPROCS=4"], 16 << 30) for i, ip in enumerate(centers)]
        self.edges = [Node(self, f"r1-edge-{i + 1}", ip, "edge", ["taskset", "-c", self.args.cores[i]], disk, i < self.args.in_memory) for i, ip in enumerate(edges)]
        if not self.ready(self.edges + self.centers):
            sys.exit("the nodes did not start")

    def ready(self, nodes):
        """Reports whether the nodes are all ready within 90 tries, a second apart."""
        for _ in range(90):
            time.sleep(1)
            if all(self.get(n, "/readyz") is not None for n in nodes):
                return True
        return False

    def spawn(self, log, words, **options):
        with open(f"{self.out}/{log}.log", "a") as out:
            child = subprocess.Popen([str(w) for w in words], stdout=out, stderr=out, **options)
        self.children.append(child)
        return child

    def token(self, name):
        return open(f"{self.out}/site/clients/{name}.token").read().strip()

    def get(self, node, path, token="monitor"):
        request = urllib.request.Request(node.url + path, headers={"Authorization": "Bearer " + self.token(token)})
        try:
            secure = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca))
            return urllib.request.build_opener(urllib.request.ProxyHandler({}), secure).open(request, timeout=5).read()
        except (OSError, http.client.HTTPException):
            return None

    def drop(self, pairs, seconds, first=lambda: None):
        """Silently drops the packets between each pair of addresses."""
        rules = [("pref", 1, "from", a, "to", b, "blackhole") for pair in pairs for a, b in (pair, pair[::-1])]
        end = time.time() + seconds
        for rule in rules:
            sh("ip", "rule", "add", *rule)
        first()
        time.sleep(max(0, end - time.time()))
        for rule in rules:
            sh("ip", "rule", "del", *rule)

    def cut(self, nodes, seconds, first=lambda: None):
        self.drop([(n.ip, "10.7.0.0/16") for n in nodes], seconds, first)

    def split(self, nodes, seconds):
        self.drop([(a.ip, b.ip) for a in nodes for b in self.edges if b not in nodes], seconds)

    def link(self, _, seconds):
        self.drop(LINK, seconds)

    def pause(self, nodes, seconds):
        for n in nodes:
            n.process.send_signal(signal.SIGSTOP)
        self.cut(nodes, seconds)  # a paused machine's kernel is silent too
        for n in nodes:
            n.process.send_signal(signal.SIGCONT)

    def power(self, nodes, seconds, wipe=False):
        self.cut(nodes, seconds, lambda: [n.lose_power() for n in nodes])
        for n in nodes:
            if wipe:
                n.format()
            n.boot()

    def wipe(self, nodes, seconds):
        self.power(nodes, seconds, wipe=True)

    def load(self, name, seconds, parts, *flags):
        """Starts one load as several processes, since each generates its traffic on one core. Together they have the usual requests in flight."""
        return [self.spawn(f"{name}{i}", [*self.senders.enter, self.args.tracefold, "load", *(f"--edge=r1={n.ip}" for n in self.edges), "--token", self.token("ingest-r1"), "--ca", self.ca,
                                          f"--part={i}", f"--parts={parts}", f"--in-flight={2048 // parts}", f"--duration={seconds}s", "--seconds",
                                          f"--record={self.out}/{name}{i}.rec", *flags]) for i in range(parts)]

    def audit(self, seconds, *flags):
        return self.spawn("audit", [*self.senders.enter, self.args.audit, "run", *(f"--edge=r1={n.ip}" for n in self.edges), *(f"--center={n.ip}:7400" for n in self.centers),
                                    "--ingest-token=r1=" + self.token("ingest-r1"), "--query-token=" + self.token("query"), "--ca", self.ca,
                                    f"--duration={seconds}s", f"--record={self.out}/audit.json.gz", *flags])

    def watch(self):
        """Keeps each edge's metrics, and what it takes of its machine, every 10 s."""
        def run(node):
            while True:
                if metrics := self.get(node, "/metrics"):
                    ours = dict(line.rsplit(" ", 1) for line in metrics.decode().splitlines() if line.startswith(("tracefold", "go_", "process_")) and "_bucket" not in line)
                    with open(f"{self.out}/{node.name}.jsonl", "a") as out, contextlib.suppress(OSError, KeyError):  # it may have just been killed
                        print(json.dumps(dict(at=time.time(), **node.use(), **ours)), file=out)
                time.sleep(10)
        for node in self.edges:
            threading.Thread(target=run, args=[node], daemon=True).start()

    def judge(self, last_fault, senders):
        """Waits for the senders, and returns what failed."""
        failed = [f"sender {i + 1}" for i, sender in enumerate(senders) if sender.wait()]
        for w in json.loads(self.get(self.centers[0], "/tracefold/v1/windows", "query"))["windows"]:
            if w["state"] == "applied":
                age = unix(w["applied_at"]) - unix(w["start"])
                say(w["start"], f"{w['spans']} spans, {w['model_bytes'] / 1e6:.1f} MB, {age:.0f} s old", w.get("incomplete", ""))
                if age > RECOVERY and unix(w["applied_at"]) > last_fault + RECOVERY:
                    failed.append("the age of " + w["start"])
        ended = datetime.datetime.fromtimestamp(last_fault, datetime.timezone.utc).isoformat()
        judges = dict(judge=[self.args.audit, "judge", "--last-fault", ended, self.out + "/audit.json.gz"],
                      check=[self.args.tracefold, "check", "--center", self.centers[0].url, "--token", self.token("query"), "--ca", self.ca, "--other-senders",
                             "--max-error=0.011", "--max-age=1h", *glob.glob(self.out + "/*.rec")])  # age is judged above
        return failed + [name for name, words in judges.items() if self.spawn(name, words).wait()]
