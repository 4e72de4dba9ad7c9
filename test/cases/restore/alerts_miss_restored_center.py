"""A center is restored from a backup and windows are lost, but neither TracefoldWindowsLost nor TracefoldChainBroken fires.

Both rules compare each series with its own last 30 minutes. So they are silent if the center is restored on a host with another
address, as here, or with --slow if it was down for over 30 minutes. A real Prometheus runs the shipped rules, at the shipped 15 s.
The center is started just after a scrape: one in its first 6 s could still see the backup's values.

With --control it is restored at once, at the same address. It needs `prometheus` in PATH and $ALERTS, and takes three minutes, or 34.
"""
from lib import *

SLOW = "--slow" in sys.argv and not CONTROL
site = Site(1, {"r1": 1})
site.start()
site.ready()
sender = Sender(site, every=1)

def target():
    json.dump([{"targets": [site.http("center-1")]}], open(WORK + "/targets.json", "w"))

target()
json.dump({"global": {"scrape_interval": "15s", "evaluation_interval": "15s"}, "rule_files": [os.environ["ALERTS"]],
           "scrape_configs": [{"job_name": "tracefold-center", "file_sd_configs": [{"files": [WORK + "/targets.json"]}]}]}, open(WORK + "/prom.yaml", "w"))
PROCS.append(subprocess.Popen(["prometheus", "--config.file", WORK + "/prom.yaml", "--storage.tsdb.path", WORK + "/tsdb",
                               "--web.listen-address", "127.0.0.1:9090"], stderr=subprocess.DEVNULL))

def prom(path):
    status, body = request("127.0.0.1:9090", "/api/v1/" + path)
    return json.loads(body)["data"] if status == 200 else {}

def scraped():
    return [t["lastScrape"] for t in prom("targets").get("activeTargets", []) if t["labels"]["instance"] == site.http("center-1") and t["health"] != "unknown"]

site.settle()
site.stop("center-1")
shutil.copytree(site.data("center-1"), WORK + "/backup")
site.start("center-1")
time.sleep(40)
until("a scrape", lambda: prom("query?query=tracefold_region_epoch").get("result"))
site.stop("center-1", sig=signal.SIGKILL)
shutil.rmtree(site.data("center-1"))
shutil.move(WORK + "/backup", site.data("center-1"))
if SLOW:
    time.sleep(30.5 * 60)
elif not CONTROL:
    for n in site.hosts:
        text = open(site.config(n)).read().replace("127.0.1.1:", "127.0.1.9:")
        open(site.config(n), "w").write(text)
    site.hosts["center-1"] = "127.0.1.9"
    site.stop("r1-edge-1", sig=signal.SIGINT)
    site.start("r1-edge-1")
    target()
last = until("a scrape", scraped)
until("the next scrape", lambda: scraped() != last)
site.start("center-1")
site.settle()
time.sleep(50)
fired = {r["metric"]["alertname"] for r in prom("query?query=max_over_time(ALERTS[1h])")["result"]}
value = lambda name: prom("query?query=tracefold_region_" + name)["result"][0]["value"][1]
if value("lost_windows") == "0":
    harness("no window was lost")
verdict(not {"TracefoldWindowsLost", "TracefoldChainBroken"} <= fired,
        "Prometheus has %s lost windows and epoch %s; alerts that were ever pending or firing: %s" % (value("lost_windows"), value("epoch"), sorted(fired)))
