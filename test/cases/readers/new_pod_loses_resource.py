#!/usr/bin/env python3
"""Once a service's users have filled its share of an edge's dictionary, a new pod's resource is cut at 1 KiB, and a search denies the pod.

25,000 users each make ten requests, with user.id on the span: 70 requests a second over the dictionary's shortest life of an hour. Then the
service's second pod starts, and all of its 50 requests fail. Its resource has 1.2 kB, with the Collector's k8s.* attributes last.
ingest.md: "A service's resources are kept whole up to 1 MiB of distinct ones". P54: a resource is kept whole. P78: attributes are left out
only past 16 KiB. P56: where the model cannot know, a search does not say that there is none.

--control has 2,500 users.
--others has 2,500 too, but 55 other services fill the whole dictionary with statements, each within its own allowance (P80: no service can use up another's).
"""
from lib import *

OTHERS = "--others" in sys.argv
USERS = 2500 if CONTROL or OTHERS else 25000
def resource(n):
    return {"container.id": "%064x" % n, "host.arch": "amd64", "os.description": "Linux 6.1.112-122.189.amzn2023.x86_64", "os.type": "linux",
            "process.command_line": "/opt/java/openjdk/bin/java -javaagent:/otel-auto-instrumentation-java/javaagent.jar -XX:MaxRAMPercentage=75 -jar /app/shop.jar",
            "process.executable.path": "/opt/java/openjdk/bin/java", "process.pid": 1, "process.runtime.description": "Eclipse Adoptium OpenJDK 64-Bit Server VM 21.0.5+11-LTS",
            "process.runtime.name": "OpenJDK Runtime Environment", "process.runtime.version": "21.0.5+11-LTS", "service.instance.id": "627cc493-f310-47de-96bd-71410b7dec%02d" % n,
            "service.version": "1.%d" % n, "telemetry.distro.name": "opentelemetry-java-instrumentation", "telemetry.distro.version": "2.10.0", "telemetry.sdk.language": "java",
            "telemetry.sdk.name": "opentelemetry", "telemetry.sdk.version": "1.44.1", "cloud.provider": "aws", "cloud.platform": "aws_eks", "k8s.cluster.name": "production-eu-north",
            "k8s.namespace.name": "storefront", "k8s.deployment.name": "shop", "k8s.container.name": "shop", "k8s.node.name": "ip-10-0-0-%d.eu-north-1.compute.internal" % n,
            "k8s.pod.name": "shop-7d9c8b6f5-x%d" % n, "cloud.availability_zone": "eu-north-1" + "ab"[n - 1]}

with Cluster() as c:
    for first in range(0, USERS, 125):
        c.send([span("shop", "GET /", SERVER, time.time(), .1, attrs={"user.id": "user-%d" % u}, resource=resource(1)) for u in range(first, first + 125) for _ in range(10)])
    for n in range(55 * (OTHERS and not CONTROL)):
        c.send([span("other-%d" % n, "query", INTERNAL, time.time(), .1, attrs={"statement": "%d %d " % (n, i) + "x" * (4000 if n < 53 else 200)}) for i in range(480) for _ in range(2)])
    t = c.next_window()
    c.send([span("shop", "GET /", SERVER, t + 1, .1, error=True, resource=resource(2)) for _ in range(50)] + [span("shop", "GET /", SERVER, t + 1, .1, resource=resource(1)) for _ in range(50)])
    c.wait(t + 15)
    failed = [s for s in c.export(from_=t, to=t + 5) if s["status"].get("code") == 2]
    lacking = sorted({key for s in failed for key in resource(2) if key not in s["resource"]})
    status, answer, warnings = c.search(t, t + 5, {"k8s.pod.name": resource(2)["k8s.pod.name"], "tracefold.synthetic": "true"}, service="shop")
    print(len(failed), "failed spans; flags:", [w.get("coarsened_services") for w in c.api("windows", from_=t, to=t + 5)["windows"]], "; search:", status, len(answer["data"] or []), warnings)
    verdict(["the new pod's spans lack %s" % lacking] * bool(lacking) + ["the search for the pod is an empty 200 with no warning"] * (status == 200 and not answer["data"] and not warnings))
