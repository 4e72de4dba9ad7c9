# Q90: a new service that failed from its first request was never listed

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** It was absent from the overview for as long as it failed.

**Cause.** A change needed a usual time to differ from.

**Fix.** A service that begins within the history and fails most requests from its first is a change, marked `new`. One that is as old as the history is not, since that may be how it always was.

**Tests.** `TestANewServiceThatFailsFromItsFirstRequestIsListed` in `internal/center/analysis` failed before.
