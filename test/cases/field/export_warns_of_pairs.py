"""An export shows orders with a pair of values that did not fail, though all real ones did, and must warn of that.

An order's tenant is on its request, and its provider on a span below. It fails just if tenant 0 meets provider 0.

--control puts both keys on the request, where the model keeps the pair, so there must be no warning.
"""
from lib import *


def case(edge, center):
    spans = []
    for i in range(360):
        tenant, provider = {"tenant": str(i % 3)}, {"provider": str(i // 3 % 3)}
        failed = i % 9 == 0
        order = span("POST /orders", SERVER, 20, {**tenant, **provider} if CONTROL else tenant, error=failed)
        spans += [order, span("pay", INTERNAL, 5, None if CONTROL else provider, order, failed)]
    arrive(center, post(edge, batch("shop", spans)))
    now = int(time.time())
    run = subprocess.run([os.environ["TRACEFOLD"], "export", "--center", "http://" + center, "--from", str(now - 600), "--to", str(now)],
                         capture_output=True, text=True, timeout=150, check=True)
    warned = "no real trace had together" in run.stderr
    print(repr(run.stderr))
    return ["the export warns needlessly" if warned else "the export does not warn"] * (warned == CONTROL)


main(case)
