# L6: the shipped Collector dropped every span if the token file had a second line

**Status:** fixed.

**Found by** an independent test of senders, run by a model.

**How it showed.** Started as the manual said, the Collector confirmed 1,000 spans, and none counted. No request reached an edge, so nothing was refused or marked there.

**Cause.** A token file may have remarks and several tokens, and the manual replaced a token by adding a line, in `clients/` too. The same manual gave the Collector the whole file with `$(cat ...)`.
gRPC refuses a header with a line break, and the Collector takes that error as final.

**Fix.** The manual's command takes the last token of the file, whatever its line ends and encoding, and starts no Collector if it finds none. It takes the last because the first is the one about to be removed.

**The same mistake elsewhere.** The manual gave `status` and the other commands a whole file too. They now take the last token of such a text. Prometheus reads `monitor.token` whole,
so the procedure now replaces the token in `clients/`, and adds no line there.

**What did not work.** We looked for a setting that makes the Collector check its headers at its start, or retry a final error. Its OTLP exporter, at 0.164, has neither.
So a Collector that is given a wrong token in some other way still drops what it confirmed, as OTLP requires of every sender.

**Tests.** `TestTheManualStartsTheCollectorWithOneTokenOrNotAtAll`, which runs the manual's own text, and `TestCommandsTakeTheNewestTokenOfAWholeFile`, in `cmd/tracefold`. Both failed before.
