# Q1188: "Sent and received" does not say that a region is missing

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** With the callee's region cut off, the caller's table had "Sent 1,600, Received –", under "in all regions". The tables above it were marked.

**Cause.** `SentAndReceived` in `ui/src/parts/edges.tsx` does not show which regions its answers lack.

**Tests.** `TestOpenUISentAndReceivedNamesACutRegion` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
