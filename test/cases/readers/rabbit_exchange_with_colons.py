"""A RabbitMQ exchange whose name has two colons loses its last part on the consumers' side, so different exchanges merge under a name that nobody sent.

A real RabbitMQ, and Node's amqplib with its OpenTelemetry instrumentation. Fanout exchanges shop:orders:created (30 messages) and shop:orders:cancelled (10, all rejected).
--control names them with dots. Release c298602d passes without --control.
Needs TOOLS: a folder with mq/ (conda-forge's rabbitmq-server) and js/node_modules (amqplib, @opentelemetry/sdk-node and auto-instrumentations-node).
Without TOOLS it sends spans with the same attributes itself.
"""
from lib import *
import socket
TOOLS = os.environ.get("TOOLS")
SENT = {n.replace(":", "." if CONTROL else ":"): k for n, k in (("shop:orders:created", 30), ("shop:orders:cancelled", 10))}
APP = """
const {NodeSDK} = require('@opentelemetry/sdk-node'), {OTLPTraceExporter} = require('@opentelemetry/exporter-trace-otlp-http');
const {AmqplibInstrumentation} = require('@opentelemetry/instrumentation-amqplib');
const [service, url, text] = process.argv.slice(1), sent = Object.entries(JSON.parse(text));
const sdk = new NodeSDK({serviceName: service, autoDetectResources: false, traceExporter: new OTLPTraceExporter({url}), instrumentations: [new AmqplibInstrumentation()]});
sdk.start();
(async () => {
  const conn = await require('amqplib').connect('amqp://127.0.0.1'), ch = await conn.createChannel();
  for (const [i, [x, n]] of sent.entries()) {
    await ch.assertExchange(x, 'fanout'); await ch.assertQueue('q' + i); await ch.bindQueue('q' + i, x, '');
    if (service == 'shop') for (let k = 0; k < n; k++) ch.publish(x, '', Buffer.from('m'));
    else await ch.consume('q' + i, m => i ? ch.reject(m, false) : ch.ack(m));
  }
  await new Promise(r => setTimeout(r, 1000)); await conn.close(); await sdk.shutdown();
})();
"""
with Cluster() as c:
    if TOOLS:
        env = dict(os.environ, PATH=TOOLS + "/mq/bin:" + os.environ["PATH"], HOME=c.dir, RABBITMQ_MNESIA_BASE=c.dir + "/mq", RABBITMQ_LOG_BASE=c.dir, RABBITMQ_NODENAME="r@localhost",
                   RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 1 -start_epmd false", NODE_PATH=TOOLS + "/js/node_modules", OTEL_METRICS_EXPORTER="none", OTEL_LOGS_EXPORTER="none")
        own = [subprocess.Popen([p], env=env, stdout=subprocess.DEVNULL, start_new_session=True, cwd=c.dir) for p in ("epmd", "rabbitmq-server")]
        try:
            for _ in range(120):
                if socket.socket().connect_ex(("127.0.0.1", 5672)) == 0: break
                time.sleep(.5)
            for service in "shop", "mailer":
                if subprocess.run(["node", "-e", APP, service, c.edge() + "/v1/traces", json.dumps(SENT)], env=env, timeout=30).returncode: sys.exit(2)
        finally:
            for p in own: os.killpg(p.pid, signal.SIGKILL)
    else:
        for x, n in SENT.items():
            a = {"messaging.system": "rabbitmq", "messaging.destination": x, "messaging.rabbitmq.routing_key": ""}
            sends = [span("shop", "publish " + x, PRODUCER, time.time(), .001, attrs=a) for _ in range(n)]
            c.send(sends + [span("mailer", "q process", CONSUMER, time.time() + .01, .001, p, n == 10, {**a, "messaging.operation": "process"}) for p in sends])
    c.wait(c.floor(time.time()) + 10)
    problems = []
    for r in c.api("operations", by="messaging.destination.name")["operations"]: print(r["service"], r["operation"], r["dimensions"], r["count"], r["errors"])
    for e in c.api("edges", peers="true")["edges"]: print(e["caller"], "->", e["callee"], e["calls"], e["failed"])
    for x, n in SENT.items():
        a = c.api("operations", service="mailer", where="messaging.destination.name=" + x)
        got = sum(r["count"] for r in a["operations"])
        if got != n: problems.append("mailer consumed %d from %s, and the answer has %d, with incomplete=%s" % (n, x, got, a["incomplete"]))
verdict(problems)
