"""Behind a proxy that sends no spans, some calls are parted from their callers. Each part has 20 whole traces.

retry  The first try is shed with 503 before routing, so its span is "GET". The proxy's retry is "GET /u". Same method and path.
redir  One client span follows a redirect from /u to /u/.
enc    The client states /u/a%40b.com, and the server the decoded /u/a@b.com, as Go and ASGI do. The server takes 4 of 20 ms.

--control: both tries have one name, and the path has no escape.
"""
from lib import *
def served(path, code=200): return {"http.request.method": "GET", "http.response.status_code": code, "url.path": path}
parts = {"retry": ("/u", [("GET /u" if CONTROL else "GET", .034, .001, "/u", 503), ("GET /u", .049, .012, "/u", 200)]),
         "redir": ("/u", [("GET /u/" if CONTROL else "GET", .034, .001, "/u", 301), ("GET /u/", .049, .012, "/u/", 200)]),
         "enc": ("/u/a@b.com" if CONTROL else "/u/a%40b.com", [("GET /u/{id}", .045, .004, "/u/a@b.com", 200)])}
with Cluster(window=3, grace=1) as c:
    t, spans, problems = c.next_window(), [], []
    for n, (path, servers) in list(parts.items()) * 20:
        root = span("web", "GET /", SERVER, t + .1, .1)
        client = span("web", "GET", CLIENT, t + .05, .02, root, attrs={"http.request.method": "GET", "server.address": n, "http.response.status_code": 200, "url.full": "http://" + n + path})
        spans += [root, client] + [span(n, name, SERVER, t + end, d, span("proxy", "x", CLIENT, t, 1, client), code == 503, served(p, code)) for name, end, d, p, code in servers]
    c.send(spans)
    c.wait(t + 9)
    for n, (_, servers) in parts.items():
        a = c.api("edges", service=n, callers="true", peers="true")
        got = {r["caller"]: (r["calls"], r["failed"]) for r in a["edges"]}
        if got != {"web": (20 * len(servers), 20 * (n == "retry"))}: problems.append("%s: %s, %s" % (n, got, "marked" if a["incomplete"] else "NOT marked"))
verdict(problems)
