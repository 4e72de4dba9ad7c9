# I8: one unanswered request freezes a live page

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** With `/ui/api/services` unanswered, the page stayed as it was for minutes, with no notice.

**Cause.** Requests have no deadline, and a live page does not move on while one is open (`ui/src/api.ts`).

**Tests.** Expected to fail: `TestALivePageSaysWhenAnAnswerHangs` in `test`.
