# L163: an export that was redirected reports success

**Status:** fixed.

**Found by** a model's reading of what users of other systems reported.

**How it showed.** `export --endpoint` to a gateway that answers with 302 and a sign-in page printed "sent 30 spans" and exited with 0. None arrived.

**Cause.** Go's client follows a 301, 302 or 303 with a GET that has no body, and OpenTelemetry's exporter takes any 2xx for an acknowledgement.
`load` had the same flaw for profiles, and for spans if the page was empty. The exporter also overlooked rejected spans if the answer's content type had a `charset`.

**Fix.** Commands use one client, `internal/base/direct`. It follows only redirects that keep the request and its TLS, and fails on a web page. An export also fails if an answer's body is neither protobuf nor JSON.

**Considered.** The exporter's hook for proxies sees each redirect, and would have kept the exporter's own client. But it never sees an answer, so a page that is served without a redirect would still have passed.
With a client of our own, we read OpenTelemetry's variables for certificates and the timeout ourselves.

**What cannot be known.** A server that answers every POST with an empty 200, or with some JSON object, looks exactly like a receiver.

**Tests.** `TestOnlyAnOTLPReceiverAcknowledgesSpans` in `internal/tools/export` and `TestAGatewaysRedirectOrPageAcknowledgesNothing` in `internal/tools/load` failed before.
