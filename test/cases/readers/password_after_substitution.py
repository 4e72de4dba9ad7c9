"""A pipe inside $(...) ends the outer program's flags, so its password is stored. 757cb055 blanked it.

--control: the substitutions have no pipe.
"""
from lib import *
texts = ["redis-cli -h $(cat hosts | head -1) -a SEKRET1 ping", "mysql -h $(kubectl get svc db | awk x) -uroot -pSEKRET1",
         "docker login $(cat reg | jq -r .url) -u bob -p SEKRET1", 'sh -c "mysql -h $(cat h | head -1) -pSEKRET1"', "curl -d $(cat f | base64 -w0) -u bob:SEKRET1 http://x"]
if CONTROL: texts = [x.replace(" | ", " ") for x in texts]
with Cluster(window=3, grace=1) as c:
    t = c.next_window()
    s = span("ci", "step", INTERNAL, t, .1, attrs={"command%d" % i: x for i, x in enumerate(texts)})
    c.send([s])
    c.wait(t + 6)
    real = [g["value"] for g in c.get("/api/traces/" + s["trace"])["data"][0]["spans"][0]["tags"]]
    made = [v for x in c.export(from_=t - 3, to=t + 3) for v in x["attrs"].values()]
verdict(["%s: %s" % (where, v) for where, values in (("real", real), ("regenerated", made)) for v in values if "SEKRET" in str(v)])
