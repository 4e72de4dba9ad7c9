# Q1186: a tenant's few failures lose their start, or vanish, once their models expire

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** After the demo's center was restarted with `retain_models: 3m`, the three main services kept their starts. Those of their callers followed the edge of expiry, by up to 20 minutes. One said "No clear change" while 27% of a tenant's requests failed.

**Cause.** Probably what the fix of [Q72](Q72-incident-start-follows-retention.md) left. A window without its model has a value's counts only if the value stood out in that window, which a few failures do not. Against 5% of other requests failing, a tenant with 12 requests a window is found with the models and is not without them. One with 18, against 2%, keeps its start.

**Tests.** `TestOpenUIAFewFailuresOfATenantKeepTheirStart` in `test` is expected to fail. It runs only with `-open-ui-bugs`. It shows the change that vanishes, but not the start that moves.
