# Q1192: a victim's start differs between the overview and its page

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** In the demo, the two differed by 10 s, and the page's put the victim before its cause.

**Cause.** `rankCulpritsFirst` in `center/analysis/victims.go` moves a victim's start up to its culprit's. Only the overview looks for culprits.

**Tests.** `TestOpenUIAVictimHasOneStart` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
