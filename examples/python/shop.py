"""Sends spans of a pretended checkout until it is stopped. See docs/guide/send.md."""

import itertools
import time

from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
trace.set_tracer_provider(provider)


def price_cart() -> int:
    """Gives a profiler something to find."""
    total = 0
    for i in range(200_000):
        total = (total * 31 + i) % 997
    return total


print("Sending. Ctrl-C stops.", flush=True)
for order in itertools.count(1):
    with trace.get_tracer("shop").start_as_current_span("POST /checkout", kind=trace.SpanKind.SERVER) as span:
        span.set_attributes({"order.id": f"PY-{order}", "order.total": price_cart()})
    time.sleep(0.2)
