# Q1198: small faults of the UI

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** These are separate faults.

- A pasted line such as `level=error order_id=ORD-1001` is searched as the key `level`.
- Search takes a least duration above the most, and says "No span matches".
- The pages after signing out or a refusal have no link to sign in. Opening `/auth/sign-out` gives 404.
- With regions cut off at different times, the banner gives one time for all. With all cut off, the overview says "Requests served by 0 services".
- After a region has caught up, tables still say that it "delivered too little".
- With an edge stopped, Search listed an order as two spans, though the center had stored all four.
- An unaffected service topped "Not as usual" for under 30 s, above the real incident.
- On a phone, names run together in the lists of traces and edges.

**Cause.** `sought` in `ui/src/parts/search.tsx` takes all that follows the first equals sign as the value. `Warnings` in `ui/src/parts/coverage.tsx` gives only the earliest time. The others have not been traced.

**Tests.** `TestOpenUIAPastedLineIsNotTakenForItsFirstKey` and `TestOpenUISearchRefusesALeastDurationAboveTheMost` in `test` show the first two, and are expected to fail. They run only with `-open-ui-bugs`. The others have no test, and have not been tried again since 0ab53f81.
