// Sends spans and profiles of a pretended checkout until it is stopped. See docs/guide/send.md.
const { SpanKind, trace } = require("@opentelemetry/api");
const { OTLPTraceExporter } = require("@opentelemetry/exporter-trace-otlp-proto");
const { detectResources, envDetector } = require("@opentelemetry/resources");
const { BatchSpanProcessor, NodeTracerProvider } = require("@opentelemetry/sdk-trace-node");
const Pyroscope = require("@pyroscope/nodejs").default;

new NodeTracerProvider({
  resource: detectResources({ detectors: [envDetector] }),
  spanProcessors: [new BatchSpanProcessor(new OTLPTraceExporter())],
}).register();

Pyroscope.init({
  appName: process.env.OTEL_SERVICE_NAME,
  serverAddress: process.env.EDGE,
  authToken: process.env.TOKEN,
  tags: { version: process.env.SERVICE_VERSION ?? "" },
  flushIntervalMs: 10000,
  wall: { collectCpuTime: true },
});
Pyroscope.startWallProfiling();

// This gives the profiler something to find.
function priceCart() {
  let total = 0;
  for (let i = 0; i < 2e6; i++) total = (total * 31 + i) % 997;
  return total;
}

console.log("Sending. Ctrl-C stops.");
let order = 0;
setInterval(() => {
  const span = trace.getTracer("shop").startSpan("POST /checkout", { kind: SpanKind.SERVER });
  span.setAttributes({ "order.id": `NODE-${++order}`, "order.total": priceCart() });
  span.end();
}, 200);
