# I8: one unanswered request freezes a live page

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** With `/ui/api/services` unanswered, the page stayed as it was for minutes, with no notice.

**Cause.** Requests have no deadline, and a live page does not move on while one is open (`ui/src/api.ts`).

**Fix.** A page says when a request has taken 15 s, and gives it up after two minutes, so that a live page asks again.

**Tests.** `TestALivePageSaysWhenAnAnswerHangs`. No test waits for the two minutes.
