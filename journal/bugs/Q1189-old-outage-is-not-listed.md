# Q1189: an outage early in a long range is not listed

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** In 30 minutes of 5 s windows, a service was dead for over two. Its page said "No clear change", above a chart that fell to zero.

**Cause.** Probably that only the newest 60 windows are read one by one, and the page does not say that older ones were only sampled. Expiry was first suspected, but an outage of 26 windows in 360 is missed with all models kept too. A range of 60 windows around it lists it.

**Tests.** `TestOpenUIAnOldOutageIsListed` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
