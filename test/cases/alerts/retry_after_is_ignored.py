#!/usr/bin/env python3
"""D1231. Remote write asks again every 5 s, whatever the receiver's Retry-After says.

The receiver answers everything with 429 and Retry-After: 60 for 30 s.

Right: the sender of windows and that of the live counts each ask once.
--control takes requests without samples, so that only those with samples get 429.
"""
from lib import *

asked, limited = [], []


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass

    def do_POST(self):
        samples = any(k == 1 for k, _ in fields(unsnappy(self.rfile.read(int(self.headers["Content-Length"])))))
        refuse = limited and (samples or not CONTROL)
        refuse and asked.append(time.time())
        self.send_response(429 if refuse else 204)
        self.send_header("Retry-After", "60")
        self.send_header("Content-Length", "0")
        self.end_headers()


with Cluster({"r1": 1}, 1, 5, 2, flags=["--remote-write", WRITE]) as c:
    thread(http.server.ThreadingHTTPServer((HERE, 9201), Handler).serve_forever)
    c.start()
    c.applied(time.time() + 10) or give_up("no window came")
    limited.append(True)
    time.sleep(30)
    asked or give_up("nothing was sent")
    verdict(len(asked) > 2, f"{len(asked)} requests were answered with Retry-After: 60 within 30 s")
