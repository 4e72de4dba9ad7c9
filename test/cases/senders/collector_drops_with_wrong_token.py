#!/usr/bin/env python3
"""The shipped Collector confirms spans and then drops them, if the edges refuse its token.

It is started again with the right token and the same queue. Right: every span that it confirmed is counted.
--control gives it the right token from the start.

Needs $OTELCOL and $COLLECTOR_YAML (deploy/collector.yaml).
"""
import lib
from lib import *

subprocess.run("ip addr add 10.9.0.1/24 dev lo".split(), check=True)  # beyond loopback, so that the edge has TLS and a token
lib.host = lambda n=1: f"10.9.0.{n}"
init(1, "--shared-name", "r1=edges.test")
start("center-1"), start(name()), ready(CENTER)
right = open(WORK + "/clients/ingest-r1.token").read().strip()
def run(token): assert collector(1, TRACEFOLD_PLAIN="false", TRACEFOLD_CA=WORK + "/clients/ca.crt", TRACEFOLD_TOKEN=token)
def confirm(service): assert ask(AGENT, "/v1/traces", request(service, [span("op") for _ in range(100)]))[0] == 200

run(right if CONTROL else "WRONGTOKENWRONGTOKENWRONG22")
confirm("shop")
until(lambda: "Unauthenticated" in open(WORK + "/collector.log").read() or counts())
stop("collector", signal.SIGTERM)
run(right)
confirm("later")
until(lambda: ("later", "op") in counts())
settle()
counted = counts().get(("shop", "op"), 0)
verdict([f"confirmed 100, counted {counted}"] * (counted != 100), "spans that the Collector confirmed are lost")
