"""The installation that mix.py tests: two regions, a center of three, a bucket and a Prometheus, with the faults that can strike them."""
import json, os, random, shutil, signal, subprocess, sys, threading, time
from hosts import CENTERS, EDGES, SENDERS, Host, Node, Site, say, sh

# The small region is the one that is flooded. Only a region of six edges spares a slow one.
REGIONS = {"r1": (EDGES, 3), "r2": ("10.7.4", 6)}
SHARD_RATE = 3_000_000  # r1 then keeps about 47,000 spans/s whole and counts 120,000, so a flood needs few real cores
BUCKET, PROMETHEUS, PAGER = SENDERS + ".2", SENDERS + ".3:9090", SENDERS + ".1:9093"
KEYS = dict(AWS_ACCESS_KEY_ID="drill", AWS_SECRET_ACCESS_KEY="drill-secret", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")
MEMORY_MIB = 1024


class Fleet(Site):
    def start(self, centers: int, disk: int) -> None:
        self.failed, self.left_behind = [], {}
        self.prepare([subnet for subnet, _ in REGIONS.values()])
        self.senders = Host(self, "senders", SENDERS + ".1")
        self.start_bucket()
        self.start_prometheus()
        hosts = {name: [f"{subnet}.{i + 1}" for i in range(n)] for name, (subnet, n) in dict(REGIONS, center=(CENTERS, centers)).items()}
        sh(self.args.tracefold, "init", "--dir", self.out + "/site", "--data-dir=data", f"--memory-bytes={MEMORY_MIB}MiB", "--center", ",".join(hosts["center"]),
           *(f"--region={r}=" + ",".join(hosts[r]) for r in REGIONS), f"--bucket=http://{BUCKET}:8333/history",
           f"--remote-write=http://{PROMETHEUS}/api/v1/write", f"--alertmanager=http://{PAGER}")
        for i in range(len(hosts["r1"])):
            with open(f"{self.out}/site/r1-edge-{i + 1}/node.yaml", "a") as settings:
                print("shard_rate:", SHARD_RATE, file=settings)
        # The center's disks are small, so that its older files move to the bucket within the run.
        self.centers = [Node(self, f"center-{i + 1}", ip, "center", ["env", "GOMAXPROCS=4", *(f"{k}={v}" for k, v in KEYS.items())], 1 << 30, True)
                        for i, ip in enumerate(hosts["center"])]
        self.groups = {r: [Node(self, f"{r}-edge-{i + 1}", ip, "edge", ["env", "GOMAXPROCS=2"], disk, True) for i, ip in enumerate(hosts[r])] for r in REGIONS}
        self.edges = [n for r in REGIONS for n in self.groups[r]]
        self.groups["center"] = self.centers
        if not self.ready(self.edges + self.centers):
            sys.exit("the nodes did not start")

    def start_bucket(self) -> None:
        self.bucket, folder = Host(self, "bucket", BUCKET), self.out + "/memory/bucket"
        os.mkdir(folder)
        with open(folder + "/s3.json", "w") as out:
            keys = dict(accessKey=KEYS["AWS_ACCESS_KEY_ID"], secretKey=KEYS["AWS_SECRET_ACCESS_KEY"])
            json.dump(dict(identities=[dict(name="drill", credentials=[keys], actions=["Admin", "Read", "Write", "List"])]), out)
        # SeaweedFS's parts find each other by sockets in /tmp, which other servers on the machine would share. So its folder is its /tmp.
        own_tmp = ["unshare", "-m", "sh", "-c", 'mount --bind . /tmp && cd /tmp && exec "$@"', "-"]
        self.spawn("bucket", [*self.bucket.enter, *own_tmp, shutil.which("weed"), "server", "-dir=.", f"-ip={BUCKET}", "-master.telemetry=false", "-master.volumeSizeLimitMB=256",
                              "-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock",
                              "-filer.localSocket=filer.sock"], cwd=folder, env=dict(HOME="/tmp", PATH=os.environ["PATH"], GOMAXPROCS="2", AWS_EC2_METADATA_DISABLED="true"))

    def start_prometheus(self) -> None:
        self.prometheus = Host(self, "prometheus", PROMETHEUS.split(":")[0])
        self.spawn("prometheus", [*self.prometheus.enter, "env", "GOMAXPROCS=2", "prometheus", "--config.file=/dev/null", "--web.enable-remote-write-receiver",
                                  f"--web.listen-address={PROMETHEUS}", f"--storage.tsdb.path={self.out}/memory/prometheus"])

    def fail(self, what: str) -> None:
        say("BROKEN:", what)
        self.failed.append(what)

    def ask(self, path: str, nodes: list[Node] | None = None, token: str = "query") -> dict:
        """Returns the first answer of any of the nodes, which are the center's by default, or else an empty one."""
        for node in nodes or self.centers:
            if body := self.get(node, "/tracefold/v1/" + path, token):
                return json.loads(body)
        return {}

    def holder(self, group: str, role: str) -> Node | None:
        """Returns the edge that leads or ships, or the center node to which r1 delivers, as far as the nodes tell."""
        if role == "leader":
            name = self.ask("status", self.groups[group], "monitor").get("leader")
        else:
            beats = {r["name"]: r.get("heartbeat") or {} for r in self.ask("regions").get("regions", [])}
            name = beats.get(group, {}).get("status", {}).get("shipper") if role == "shipper" else beats.get("r1", {}).get("center")
        return next((n for n in self.groups[group] if n.name == name), None)

    def supervise(self, nodes: list[Node]) -> None:
        """Starts the nodes that have ended by themselves. No fault here gives them cause to."""
        for n in nodes:
            if n.process.poll() is not None:
                self.fail(f"{n.name} ended by itself, with {n.process.returncode}")
                n.start()

    def kill(self, nodes: list[Node], seconds: int) -> None:
        for n in nodes:
            n.process.kill()
            n.process.wait()
        time.sleep(seconds)
        for n in nodes:
            n.start()

    def split(self, nodes: list[Node], seconds: int) -> None:
        """Cuts the nodes off from the rest of their group, but not from clients or the link."""
        group = next(g for g in self.groups.values() if nodes[0] in g)
        self.drop([(a.ip, b.ip) for a in nodes for b in group if b not in nodes], seconds)

    def link(self, nodes: list[Node], seconds: int) -> None:
        self.drop([(nodes[0].ip.rsplit(".", 1)[0] + ".0/24", CENTERS + ".0/24")], seconds)

    def old_disk(self, nodes: list[Node], seconds: int) -> None:
        """Runs a node for a while, and then puts its whole disk back to how it was before."""
        (n,) = nodes
        for move in (["cp", "--sparse=always", n.image, n.image + ".old"], ["mv", n.image + ".old", n.image]):
            self.cut(nodes, 3, lambda: (n.lose_power(), sh(*move)))
            n.boot()
            time.sleep(seconds if move[0] == "cp" else 0)

    def slow(self, nodes: list[Node], seconds: int) -> None:
        """Gives a node a fiftieth of its time, in turns as a CPU quota does."""
        (n,), end = nodes, time.time() + seconds
        while time.time() < end:
            n.process.send_signal(signal.SIGSTOP)
            time.sleep(0.196)
            n.process.send_signal(signal.SIGCONT)
            time.sleep(0.004)

    def roll(self, nodes: list[Node], _: int) -> None:
        """A group's first rolling restart takes most of its nodes to the next build, and one of those back. Its second takes the rest."""
        group, old, new = nodes[0].name.split("-")[0], self.args.tracefold, self.args.next or self.args.tracefold
        first = group not in self.left_behind
        most = nodes[:len(nodes) // 2 + 1]
        steps = [(n, new) for n in most] + [(most[0], old)] if first else [(n, new) for n in self.left_behind[group]]
        self.left_behind[group] = [most[0], *nodes[len(most):]]
        self.ready(nodes)
        began = time.time()
        for n, program in steps:
            self.restart(n, program)
            if not self.ready(nodes):
                self.fail(f"{group} was not ready 90 s after the restart of {n.name}")
        with open(self.out + "/rolls.jsonl", "a") as out:
            print(json.dumps(dict(group=group, start=began, end=time.time())), file=out)
        if self.args.next and first and self.upgrade(most[1], "finish").returncode == 0:
            self.fail(f"{group} finished its upgrade with nodes of the older build")
        elif self.args.next and not first:
            threading.Thread(target=self.finish, args=[group], daemon=True).start()

    def restart(self, node: Node, program: str) -> None:
        node.process.terminate()
        try:
            node.process.wait(60)
        except subprocess.TimeoutExpired:
            self.fail(f"{node.name} still ran a minute after SIGTERM")
            node.process.kill()
            node.process.wait()
        node.program = program
        node.start()

    def upgrade(self, node: Node, command: str) -> subprocess.CompletedProcess:
        words = [*node.enter, node.program, "upgrade", command, "--config", node.dir + "/node.yaml"]
        return subprocess.run([str(w) for w in words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def finish(self, group: str) -> None:
        """Tries to finish a group's upgrade, amid the faults, until that works. A region's has to wait for the center's."""
        while (done := self.upgrade(random.choice(self.groups[group]), "finish")).returncode:
            time.sleep(5)
        say(group, "has finished its upgrade:", done.stdout.strip())
