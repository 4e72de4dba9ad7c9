"""Senders without TLS get a final 400 and drop their spans, and the edge neither counts nor logs it, so TracefoldDataRejected cannot fire.

An edge on a real host always uses TLS, since this release also if its file says otherwise. So after the upgrade this is every sender that
was not switched. With --withdrawn the sender has a withdrawn sender.crt, as one that missed a renewal.
With --control it has a wrong token, which is counted and logged.
"""
from hosts import *

site = Hosts(1, 1)
edge, tls = "r1-edge-1", None
if CONTROL:
    tls = site.tls
elif "--withdrawn" in sys.argv:
    tls = ssl.create_default_context(cafile=site.dir + "/clients/ca.crt")
    tls.load_cert_chain(site.dir + "/clients/sender.crt", site.dir + "/clients/sender.key")
    site.run("init", "--dir", site.dir, "--withdraw", site.dir + "/clients/sender.crt")
site.start()
site.ready()
answers = collections.Counter()
for _ in range(50):
    c = http.client.HTTPSConnection(site.http(edge), timeout=5, context=tls) if tls else http.client.HTTPConnection(site.http(edge), timeout=5)
    token = {} if tls and not CONTROL else {"Authorization": "Bearer " + ("retired" if CONTROL else site.token("ingest-r1"))}
    try:
        c.request("POST", "/v1/traces", otlp("shop", [span()]), {"Content-Type": "application/json", **token})
        answers[c.getresponse().status] += 1
    except OSError as e:
        answers[type(e).__name__] += 1
    c.close()
if answers[200]:
    harness("a request was taken")
site.settle()
metrics = site.request(site.http(edge), "/metrics")[1].decode()
counts = re.findall(r"(?m)^tracefold_intake_refused_total\S+ (\S+)", metrics) or harness("no metrics")
counted, logged = sum(map(float, counts)), site.log(edge).count(site.prefix + "1:")
verdict(not counted, "50 requests got %s; the edge counted %d refusals and logged the sender %d times" % (dict(answers), counted, logged))
