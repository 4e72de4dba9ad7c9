"""An installation on named hosts. Each is a network namespace on a bridge, with TLS and tokens as on real machines."""
import ssl
import lib
from lib import *

def sh(line):
    subprocess.run(line, shell=True, check=True)

class Hosts(Site):
    def __init__(self, centers=1, edges=3, flags=(), v6=False):
        self.dir, self.window, self.grace, self.binary, self.procs = WORK + "/site", 5, 2, NEW, {}
        self.prefix, self.mask = ("fd91::", "/64 nodad") if v6 else ("10.91.0.", "/24")
        sh("ip link add br0 type bridge && ip link set br0 address 02:00:00:00:00:01 up && ip addr add %s1%s dev br0" % (self.prefix, self.mask))
        self.hosts = {"center-%d" % i: "c%d.test" % i for i in range(1, centers + 1)} | {"r1-edge-%d" % i: "e%d.test" % i for i in range(1, edges + 1)}
        self.machines, self.made = {}, 1
        open(WORK + "/resolv.conf", "w").write("nameserver 127.0.0.1\n")
        for n in self.hosts:
            self.new_machine(n)
        sh("mount --bind %s/hosts /etc/hosts && mount --bind %s/resolv.conf /etc/resolv.conf" % (WORK, WORK))
        p = self.run("init", "--dir", self.dir, "--center", ",".join(self.hosts[n] for n in self.centers()), "--region", "r1=" + ",".join(self.hosts[n] for n in self.edges()),
                     "--data-dir", "data", "--window", "5s", "--grace", "2s", "--disk-bytes", "2GiB", "--memory-bytes", "512MiB", *flags)
        if p.returncode:
            harness(p.stdout)
        self.tls = ssl.create_default_context(cafile=self.dir + "/clients/ca.crt")
        lib.request = self.request

    def new_machine(self, n):
        """Makes a machine, and points the node's host name at it."""
        self.made += 1
        holder, address = subprocess.Popen(["unshare", "-n", "sleep", "3000"]), self.prefix + str(self.made)
        PROCS.append(holder)
        until("a namespace", lambda: os.readlink("/proc/%d/ns/net" % holder.pid) != os.readlink("/proc/self/ns/net"))
        sh("ip link add v{0} type veth peer name eth0 netns {1} && ip link set v{0} master br0 up && nsenter -t {1} -n sh -c "
           "'ip link set lo up && ip link set eth0 up && ip addr add {2}{3} dev eth0'".format(self.made, holder.pid, address, self.mask))
        self.machines[n] = (holder.pid, address)
        self.publish()

    def publish(self, without=()):
        open(WORK + "/hosts", "w").write("127.0.0.1 localhost\n" + "".join("%s %s\n" % (m[1], self.hosts[n]) for n, m in self.machines.items() if n not in without))

    def launch(self, n, machine, config, log):
        with open(os.path.join(self.dir, log + ".log"), "a") as out:
            p = subprocess.Popen(["nsenter", "-t", str(machine[0]), "-n", NEW, "center" if n in self.centers() else "edge", "--config", config],
                                 stdout=out, stderr=out, env=dict(os.environ, GOMAXPROCS="2"))
        PROCS.append(p)
        return p

    def start(self, *names):
        for n in names or self.hosts:
            self.procs[n] = self.launch(n, self.machines[n], self.config(n), n)

    def token(self, name): return open("%s/clients/%s.token" % (self.dir, name)).read().strip()

    def request(self, addr, path, body=None, timeout=5):
        token = self.token("ingest-r1" if body else "monitor" if path in ("/metrics", "/tracefold/v1/status") else "query")
        c = http.client.HTTPSConnection(addr, timeout=timeout, context=self.tls)
        try:
            c.request("POST" if body else "GET", path, body, {"Content-Type": "application/json", "Authorization": "Bearer " + token})
            r = c.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, str(e).encode()
        finally:
            c.close()
