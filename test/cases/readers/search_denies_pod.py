#!/usr/bin/env python3
"""In a service of 1,200 pods, a search for one pod's failures answers "none", with no warning, though every pod failed.

Each pod has a resource of about 2 kB, as a Java agent's is with its command line, and sends its batches to the three edges in turn, as the
shipped Collector does. Each edge keeps 1 MiB of resources whole and makes the pod's name opaque in the rest. So the model has each name
from one edge, and takes its count for exact. There is no fault.
P56: where the model cannot know, a search neither shows a match nor says that there is none. ingest.md: "a value that any edge kept is
counted on all, or else its counts say that they are not exact".

--control has 300 pods.
"""
from lib import *

PODS = 300 if CONTROL else 1200
resource = lambda pod: {"k8s.pod.name": "shop-%04d" % pod, "process.command_line": "java -cp " + ":".join("/app/lib/library-%03d.jar" % i for i in range(80))}
with Cluster(window=20, grace=2, edges=3) as c:
    edges = ["http://" + n["http"] for n in c.nodes if n["role"] == "edge"]
    c.send([span("warm-up", "x", SERVER, time.time(), .1)])
    t = c.next_window()
    for batch in range(3):  # each pod's third batch has its failure
        for e in range(3):
            c.edge = lambda region: edges[e]
            c.send([span("shop", "GET /", SERVER, t + batch + .5, .1, error=batch == 2, resource=resource(p)) for p in range(PODS) if (p + batch) % 3 == e])
    c.wait(time.time() + 1)
    assert c.api("operations", service="shop")["operations"][0]["errors"] == PODS
    asked, denied = range(0, PODS, PODS // 60), []
    for pod in asked:
        status, answer, warnings = c.search(t, t + 20, {"k8s.pod.name": "shop-%04d" % pod, "error": "true"}, service="shop")
        warnings = [w for w in warnings if "the sample and the exemplars since" not in w]
        if status == 200 and not answer["data"] and not warnings: denied.append(pod)
    print("window:", [(w["state"], w["coarsened"], w["incomplete"]) for w in c.api("windows", from_=t, to=t + 20)["windows"]])
    verdict(["for %d of %d pods that failed, the search is an empty 200 with no warning" % (len(denied), len(asked))] * bool(denied))
